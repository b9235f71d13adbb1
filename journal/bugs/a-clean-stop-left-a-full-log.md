# A clean stop left a full log

**Found by** a model testing the fixes of the operator's tools.

**How it showed.** After a clean stop, damage to the needless `-wal` file had the start refused, and `wade restored` then spoilt a whole database. The file was also played into an older copy that was put back.

**The cause.** The fix for a restart on a full disk keeps the log's files. SQLite empties a kept log only if the last connection has a `journal_size_limit`, and the readers had none.

**The fix.** They have one.

**The test.** `damage_to_the_log_after_a_clean_stop_loses_nothing` and `a_copy_put_back_after_a_clean_stop_is_not_spoilt_by_a_stale_log`.
