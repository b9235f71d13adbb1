# A young server started without its log

**Found by** a model testing the fixes of the operator's tools.

**How it showed.** A server that was killed before its first checkpoint, and lost its `-wal` file, started empty.

**The cause.** A database without an owner was noted as a lost disk before `last-commit` was read.

**The fix.** That is read first.

**The test.** `a_young_server_whose_log_is_left_behind_does_not_start_empty`.
