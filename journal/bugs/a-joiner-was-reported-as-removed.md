# A user who joined during a catch-up was reported as removed

**Found by** a tester.

**How it showed.** She read no live message for 49 to 90 s, while an older member read all.

**The cause.** The witness compared the states of consecutive rows. A message that had crossed her join lacked it, which passed for a lost join.

**The fix.** A lost join is reported only if the witness's current state lacks it too.

**The tests.** `a_witness_reports_no_removal_for_a_message_that_has_crossed_a_join`.

**The cost.** None. A witness of an earlier release still makes the false report.
