# A redone logout was done again

**Found by** a model testing the operator's tools.

**How it showed.** After one start on an old snapshot, restoring a newer backup deleted a session, its messages and a key backup that the backup had.

**The cause.** Redone entries were noted as new ones.

**The fix.** Whether an entry is redone depends only on [its number](a-takeover-redid-a-lock-over-a-newer-change.md), which it keeps.

**The test.** The story `a_start_on_an_old_copy_costs_a_newer_backup_nothing`.
