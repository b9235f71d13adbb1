# A live backup failed if the log was emptied

**Found by** a model testing the fixes of the operator's tools.

**How it showed.** One live backup in 754 failed with "failed to fill whole buffer".

**The cause.** The new check of the log read up to a length that the server had cut meanwhile.

**The fix.** The end of the file ends the check.

**The test.** `a_live_backup_outlasts_the_erasure_of_a_redacted_message`.
