# A rotation on an old data folder revived a session

**Found by** a model testing the operator's fixes.

**How it showed.** A snapshot from just after a restore was put back, and `wade rotate-key` ran before the start. A token that had been logged out worked again.

**The cause.** The command renewed the note of the restore without asking the ledger, so the new loss passed for dealt with.

**The fix.** It asks the ledger too.

**The test.** The story `a_rotation_on_an_old_data_folder_revives_no_session`.
