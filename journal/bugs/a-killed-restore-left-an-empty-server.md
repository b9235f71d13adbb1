# A start after a killed restore served an empty server

**Found by** a model testing disks.

**How it showed.** Every user was logged out, their names were free, and a second restore was refused.

**The cause.** A start ignored the restore's mark if there was no database.

**The fix.** The mark is written first, and nothing opens a folder that has it and no database.

**Test.** `no_server_starts_on_a_restore_that_failed_until_that_is_made_again`.
