# A restore took names from another server's ledger

**Found by** a model testing the operator's fixes.

**How it showed.** After a restore, the names of an earlier server in the same place could not be registered.

**The cause.** Any restore had the files of all databases read.

**The fix.** They are read only by a database that began empty in the place of a lost one.

**The test.** The story `a_restore_takes_no_names_from_another_servers_ledger`.
