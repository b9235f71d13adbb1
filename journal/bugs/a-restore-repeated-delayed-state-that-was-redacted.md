# A restore repeated delayed state that was redacted

**Found by** a model testing the operator's fixes.

**How it showed.** A delayed topic was sent, redacted and replaced after the backup. The restore sent it again.

**The cause.** Empty content was the only sign of a redaction, and it counted only for messages.

**The fix.** The room is asked whether the event is redacted.

**The test.** The story `a_restore_does_not_repeat_delayed_state_that_was_redacted`.
