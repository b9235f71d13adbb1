# A restore repeated to-device messages

**Found by** a model rereading the operator's pages.

**How it showed.** A message that its device had acknowledged after the backup came again.

**The cause.** The ledger noted no acknowledgement.

**The fix.** It notes how far the device had come in each of the last sixteen runs, and the first message that it had not had. So no message of another history is removed, and none that was postponed.

**The cost.** One unsynced line for each acknowledgement, so the file is compacted more often.

**What is left.** Older copies still repeat their messages, and so do bridges' feeds.

**Tests.** `a_to_device_message_that_was_acknowledged_after_the_backup_does_not_come_again`, `a_lost_acknowledgement_takes_no_message_that_was_postponed`, `an_acknowledgement_takes_no_message_of_another_history`.
