# A retired key signed again

**Found by** a model testing the operator's tools.

**How it showed.** A stolen key was published as valid again, after `signing.key` was taken from an old backup, or after an interrupted restore of one.

**The cause.** The data folder's key always passed for the newest.

**The fix.** `wade rotate-key` lists the old key as retired at once, and no server starts with such a key. A restore keeps the folder's key only if the restored database does not know it.

**The test.** `no_server_starts_with_a_key_that_it_has_retired` and `an_interrupted_restore_of_an_older_backup_brings_no_old_key_back`.
