# A restore demoted an admin who was promoted again

**Found by** a model testing the operator's fixes.

**How it showed.** An admin was demoted and promoted after the backup, and was no admin after the restore.

**The cause.** The ledger had demotions, but no promotions.

**The fix.** It has both. A promotion is not redone for an account that was created after it, since the name may be somebody else's by then.

**The test.** The story `a_restore_demotes_no_admin_who_was_promoted_again`.
