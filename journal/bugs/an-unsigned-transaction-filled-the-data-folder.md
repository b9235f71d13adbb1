# An unsigned transaction filled the data folder

**Found by** a model testing recent fixes.

**How it showed.** On PostgreSQL, one request with a wrong signature took the last of a small disk under the data folder.

**The cause.** The file of [a huge transaction](a-huge-transaction-blocked-a-queue-for-good.md) was measured only against the database's space.

**The fix.** It also gets no more than half of what is free on its own disk.

**Test.** The story `an_unsigned_transaction_does_not_fill_the_data_folder`.
