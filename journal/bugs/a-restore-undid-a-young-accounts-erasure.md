# A restore undid a young account's erasure

**Found by** a model testing the operator's tools.

**How it showed.** A user registered and was erased after the backup. After the restore, newcomers read their messages.

**The cause.** The erasure was redone on a row that the backup lacked.

**The fix.** A lost account that ended deactivated or erased is made again, as deactivated.

**The test.** The story `a_restore_undoes_no_erasure_of_an_account_that_it_lacks`.
