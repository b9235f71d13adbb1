# An import deactivated locked accounts

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** A user whom Synapse had locked got a hard logout after the move, at which a client discards its keys. Their sessions and pushers were gone.

**The cause.** The import is older than our locks.

**The fix.** It copies the lock. What earlier imports left out cannot be mended, and the changelog says how to find those accounts.

**The test.** `a_locked_account_is_imported_as_locked_and_keeps_its_sessions`.
