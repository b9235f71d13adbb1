# A banned user found later messages by search

**Found by** a model testing clients and bridges.

**How it showed.** Search and `/event` gave a message from a server that had not heard of the ban. `/messages` did not.

**The cause.** The state before that message had the user joined, and only `/messages` ended at their departure.

**The fix.** In `user_may_see`, having been joined opens nothing that reached us after the user had gone.

**The test.** `a_banned_user_finds_no_later_message_by_search`.
