# A restore unlocked an account that was younger than the backup

**Found by** a model testing backups.

**How it showed.** A locked and suspended user signed on again, and had her rooms back.

**The cause.** The lock was redone on an account that did not exist.

**The fix.** An account that is made under such a name begins locked or suspended, whoever makes it.

**Tests.** `an_account_that_was_lost_while_locked_and_suspended_is_so_when_it_is_made_again`.
