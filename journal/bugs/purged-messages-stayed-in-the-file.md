# A purged room's messages stayed in SQLite's file

**How it showed.** With the purge `complete`, most of the messages were still in `wade.sqlite` as plain text.

**The cause.** Free pages are not overwritten, and the purge never cut them off.

**The fix.** The space is reclaimed before the purge counts as complete.

**The test.** `a_purged_rooms_messages_are_not_left_in_the_sqlite_file`.

**The cost.** On PostgreSQL a purge ends with a `VACUUM`. A file from before retention existed cannot shrink, and keeps the bytes until its pages are used again.
