# Deleting needed as much room as it freed

**Found by** a model testing the operator's fixes.

**How it showed.** With 4 MiB free, the purge of a room of 11 MB erased nothing, and SQLite's log took the space that was left. Retention did the same.

**Cause.** Since [`secure_delete` is `ON`](erased-text-stayed-in-sqlites-pages.md), every freed page is written to the log. One commit deleted up to 1,000 rows, whatever the disk had left.

**Fix.** Before each step, a purge, expiry and the erasure of redacted events ask `Database::make_room_to_delete` how many rows fit. If the disk is short, SQLite first cuts off its free pages and its log,
also in steps that fit. Freed pages are still overwritten.

**Test.** `a_purge_frees_a_disk_that_is_nearly_full` and `retention_frees_a_disk_that_is_nearly_full`.
