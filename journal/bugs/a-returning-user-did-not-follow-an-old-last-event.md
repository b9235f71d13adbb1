# A returning user's events did not follow their last, if that was old

**How it showed.** A user came back through a resident that had not heard their last events, and their server had sent 1,000 events since. Their next message did not descend from those.

**The cause.** Each user's last event was sought only in the last 1,000 rows of the outbox.

**The fix.** Our other users follow one of the events in those rows, which descends from theirs.

**The tests.** `a_user_who_returns_follows_their_own_last_message_however_much_we_have_sent_since`.

**The cost.** A record for each of our former members, until they have spoken again.
