# Damage to the write-ahead log was served

**How it showed.** Bytes of the `-wal` file changed while the server ran. A client was given them, and the next checkpoint sealed them into the database.

**The cause.** We seal only the pages of the database file, and SQLite checks the sums in its log only at a start.

**The fix.** Each page that is read from the log is checked against the sum of its frame, also for a checkpoint. Frames that the connection has written
and not yet committed are exempt, since SQLite sums those again at the commit.

**The test.** `a_bit_that_flips_in_the_log_of_an_open_database_is_not_served`.

**The cost.** Two small reads and one sum for each page that comes from the log.
