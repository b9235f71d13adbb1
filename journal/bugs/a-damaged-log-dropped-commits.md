# A damaged log dropped commits in silence

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** After one flipped bit in the `-wal` file the server started without that commit and all later ones.

**The cause.** SQLite takes any bad frame for the end of the log.

**The fix.** A commit that has a successor was synced, so a bad frame in or before it is damage. For the last commit, and for a missing log, `last-commit` is now kept on SQLite too. That costs a small unsynced write after each commit. Either sign stops the start until `wade restored`. A dropped write to an old page is still not noticed.

**Test.** `a_damaged_commit_in_the_middle_of_the_log_is_not_dropped_in_silence` and `a_damaged_commit_at_the_end_of_the_log_is_not_dropped_in_silence`.
