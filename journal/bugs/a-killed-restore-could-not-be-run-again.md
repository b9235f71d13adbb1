# A killed restore could not be run again

**Found by** a model testing the operator's tools.

**How it showed.** Once it had copied the database, a second run refused to overwrite that.

**The cause.** The mark of a restore did not say which backup it was of.

**The fix.** It does, and a restore of the same backup goes on from there.

**The test.** `a_restore_that_failed_after_copying_the_database_can_be_made_again`.
