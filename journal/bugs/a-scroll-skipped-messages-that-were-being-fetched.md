# A scroll skipped messages that were being fetched

**How it showed.** `a_gap_that_its_origin_cannot_fill_is_filled_by_another_server` failed on a busy machine: the scroll lacked messages 1 to 14 of 60.

**The cause.** The newest messages had been shown early, past a gap, and `/messages` went straight over the part that had not come yet. A client that
went on from its token missed them too, since a row that moved in behind the token counted as one that the user had seen.

**The fix.** The room records where its timeline has passed missing events. A page waits there for 5 s, and then ends there with an `end`. The gap
closes when the message after it is in the graph, or after 20 s ([now without progress](a-scroll-passed-a-backlog-that-was-coming.md)), since any member can cite an event that does not exist. What comes later makes the sync `limited`.
Rows that were added after a backward scroll's last page no longer hold it to the old order.

**The test.** `a_scroll_stops_at_messages_that_the_timeline_has_passed_but_not_for_ever`.

**The cost.** History before a message that was shown past a gap is out of reach for up to 20 s. A member with two server names can cause that again and again.
