# A full disk kept a logout from the ledger

**Found by** a model testing backups.

**How it showed.** A password was reset while the disk was full. SQLite had room in its log, and the ledger had none. A much later restore brought the old password back.

**The cause.** The failure was only logged.

**The fix.** The entries are copied from the database as soon as they can be written. Until then the ledger's note of the last commit stays, so that the next start copies them too.

**What is left.** If the database is lost before the ledger has room again, so are those entries.

**Tests.** `a_password_that_the_ledger_could_not_take_is_noted_later`.
