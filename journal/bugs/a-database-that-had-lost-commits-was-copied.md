# A database that had lost commits was copied as whole

**Found by** a model testing the operator's tools.

**How it showed.** With the `-wal` file left behind, `wade backup` and `wade migrate` succeeded, and the copy lacked acknowledged messages.

**The cause.** Only a command that opened the store compared it with `last-commit`.

**The fix.** Both compare the file with that note first. A backup also refuses an unfinished import.

**The test.** `a_damaged_commit_at_the_end_of_the_log_is_not_dropped_in_silence`.
