# A removed bridge's backlog kept redacted text

**Found by** a tester.

**How it showed.** The text stayed in the database, and in new backups, for 30 days.

**The cause.** A saved transaction was revised only before an attempt to send it.

**The fix.** Those of absent bridges are revised as often as a bridge that is down is tried.

**The test.** `the_backlog_of_one_that_was_removed_keeps_no_redacted_text`.

**The cost.** While there is such a backlog, it is read once a minute.
