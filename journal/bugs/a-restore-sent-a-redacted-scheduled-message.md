# A restore sent a redacted scheduled message again

**Found by** a tester.

**How it showed.** In a room without peers, a message that was scheduled before the backup, and sent and redacted after it, came again whole.

**The cause.** The ledger did not say which event a delayed one had become.

**The fix.** It does, and the delayed event is over if a redaction of that is owed.

**The test.** `a_scheduled_message_that_was_sent_and_redacted_is_not_sent_again`.

**The cost.** Sending a delayed event waits for the ledger's disk.
