# An import deactivated locked accounts

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** A user whom Synapse had locked got a hard logout after the move, at which a client discards its keys. Their sessions and pushers were gone.

**The cause.** The import is older than our locks.

**The fix.** It copies the lock. The sessions that earlier imports left out cannot be mended, but [the upgrade locks those accounts](an-import-took-users-out-of-their-rooms.md).

**The test.** `a_locked_account_is_imported_as_locked_and_keeps_its_sessions`.
