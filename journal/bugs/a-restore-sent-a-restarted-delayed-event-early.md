# A restore sent a restarted delayed event early

**Found by** a model testing the operator's fixes.

**How it showed.** A delayed event that its sender kept restarting was sent at once after a restore.

**The cause.** The ledger knew nothing of restarts.

**The fix.** It notes an event's first restart in each run, which costs one sync. A restore counts the delay of such an event afresh, so it can be late by that delay.

**The test.** The story `a_restore_sends_no_delayed_event_early_that_was_restarted`.
