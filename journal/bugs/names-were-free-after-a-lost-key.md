# Names were free after a lost key

**Found by** a model testing the operator's tools.

**How it showed.** With the data folder and the key lost, a stranger registered a lost name, though the ledger had it.

**The cause.** Only a surviving key led to the lost database's ledger.

**The fix.** A database that began empty takes over the entries and keys of each lost one that had its key, or a key in `federation.old_keys`.

**The test.** The story `the_ledger_reserves_names_though_the_key_is_lost_too`.
