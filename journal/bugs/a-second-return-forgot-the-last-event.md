# A second return forgot a user's last event

**How it showed.** A user came back through a resident that lagged, and their next message did not follow their last one. In one story they had already come back once, and their leave had then stood.
In another their server had lost its disk and joined again, and they had been banned before they spoke.

**The cause.** We forgot a user's last event once our own state had their leave. But the next participation begins with the resident's state, not ours. And after a lost disk the outbox had no event of theirs to find.

**The fix.** A last event is replaced only by a later event of that user which is known to follow it. If the room counted our users in at our first join, that join stands for the last event of each who has not spoken since.

**The tests.** `a_resident_is_given_the_leave_that_has_undone_the_first_return`, `a_message_follows_one_from_before_an_empty_disk_across_a_further_return` and the story `a_message_after_a_second_return_follows_its_senders_last`.

**The cost.** The last event of a user who never comes back does not expire.

**What is left.** If the resident of that first join lags too, nothing tells us that the user has spoken before. Only asking other servers before the first message of every join would, and that is the wait which a join must not have.
