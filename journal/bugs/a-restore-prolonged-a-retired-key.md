# A restore prolonged a retired key

**Found by** a model testing the operator's tools.

**How it showed.** A stolen key was published as good until the restore.

**The cause.** The ledger's list of keys had no times.

**The fix.** It says by when the keys before each had been retired, and every start holds them to that.

**The test.** The story `a_restore_does_not_prolong_a_retired_key`.
