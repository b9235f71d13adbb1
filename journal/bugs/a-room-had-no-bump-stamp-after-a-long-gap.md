# A room had no `bump_stamp` after a long gap

**Found by** a tester.

**How it showed.** After a gap of 12,000 messages, neither a running nor a new sliding connection got one.

**The cause.** Only the live rows among the log's last 10,000 were searched, and all of those were late. Nor did a late message move a room up if it was the last in history.

**The fix.** The search passes any number of late rows. It still ends after 10,000 live events of other types, since a room may have nothing but joins. If the timeline is empty for a late message, the newest of those counts too.

**Test.** `a_late_message_that_is_the_last_in_history_moves_the_room_up`. The gap of 12,000 was played only by the tester's script.

**Cost.** The search reads the rows that the timeline has just read.
