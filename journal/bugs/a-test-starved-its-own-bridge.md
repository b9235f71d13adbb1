# A test starved its own bridge

**Found by** a run of the tests on PostgreSQL, on a busy machine.

**How it showed.** `after_an_outage_it_is_sent_any_number_of_receipts` gave up waiting.

**The cause.** Probably the wait itself: every 25 ms it copied up to 11,000 receipts twice, on the thread on which the bridge answers.

**The fix.** It counts them in place, and checks the exact number once at the end. Under load the test now takes half as long.
