# A redacted or answered mention stayed unread

**Found by** a tester.

**How it showed.** The highlight stayed, though `/notifications` listed none, and a restart changed the count. Either the mention had been shown early, or over 10,000 events came between two syncs.

**The cause.** A redaction took out the row of its target's verdict, and not the row in which that was shown. And rows that were passed over only ever added to what is unread.

**The fix.** A redaction names both rows. If rows are passed over while something is counted, the room is counted afresh, as after a restart.

**Test.** `a_mention_that_was_shown_ahead_counts_no_more_once_it_is_redacted` and `a_counted_mention_that_is_redacted_or_answered_is_gone_after_ten_thousand_events`.

**Cost.** Such a sync evaluates the older mentions again, and all the user's own messages that the index has filed since their receipt. A count above 10,000 can fall to 10,000.
