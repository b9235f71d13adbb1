# A sound database was reported as damaged

**Found by** a full-size `storm`: "the database is damaged: an event is gone" came 34 times on 20 servers.

**The cause.** A scan of the log reads the tables, and so sees a flush as soon as it is committed. The cache of blocks follows a moment later. The indexer found a new row, and the cache told it that the row's event did not exist.

**Options.** Ending `View::stretches` at the status's end mends one reader and one end of the log: backfill adds rows at the other. Waiting for the flush would make readers wait for the disk.

**The fix.** A record that the cache lacks is looked for in the tables too, except in the log, where absence is ordinary. That costs a query only where a record is missing.

**The test.** `whoever_has_found_a_row_of_the_log_also_finds_its_event` lets a reader in at that moment.
