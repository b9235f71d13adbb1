# An older database was called damaged

**How it showed.** A database of a99f779 did not start if a room had a ban that crossed a message, or was catching up.

**The cause.** Two packed records had gained a field with `#[serde(default)]`, which does nothing in postcard.

**The fix.** The earlier layout is read if the present one fails. A test pins the layout of every packed type, and saved databases now also have
pending events, queued EDUs and a resync to finish. The databases of earlier builds [are refused](an-early-database-was-migrated-and-then-failed.md).

**The test.** `a_database_with_a_record_in_an_earlier_layout_opens`, `every_packed_type_keeps_the_layout_with_which_it_was_released`,
`what_an_older_build_left_unfinished_on_sqlite_is_finished`.

**The cost.** None.
