# A restore sent a bridge an invite again

**Found by** a tester.

**How it showed.** An invite from another server, and an event with empty content, came again in new transactions.

**The cause.** Memberships from outside a room's graph were not checked against what the bridge had taken. Any empty content passed for a stripped copy.

**The fix.** They are checked, and the content hash tells an empty event from a stripped one.

**The test.** `after_a_restore_it_gets_no_invite_and_no_empty_event_again`.

**The cost.** None that shows.
