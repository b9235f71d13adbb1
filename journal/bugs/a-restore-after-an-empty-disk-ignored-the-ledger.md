# A restore after a run on an empty disk ignored the ledger

**Found by** a model testing backups.

**How it showed.** The server ran on its key alone until the backup turned up. The restore then undid the passwords, blocks and the new key of that time.

**The cause.** The empty database took over the ledger of the lost one, but nothing went the other way. After a second empty disk, the first one's ledger passed for taken over, since its keys were known.

**The fix.** A database also takes over the ledger of a younger one that had one of its keys. The other's list of keys is then removed, so that this happens once.

**Tests.** `a_restore_undoes_nothing_that_was_done_on_an_empty_disk`, `a_second_empty_disk_undoes_nothing_that_was_done_on_the_first`.
