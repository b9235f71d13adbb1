# A redacted message that was scheduled stayed on the disk

- **Found by** a model testing the operator's tools.
- **How it showed.** Its text was there long after `redacted_for`.
- **Cause.** The delayed event kept a copy.
- **Fix.** The copy is emptied when it is sent, and the upgrade empties older ones.
- **Test.** `a_redacted_message_that_was_scheduled_leaves_the_disk`.
