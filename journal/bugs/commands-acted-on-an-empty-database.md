# Without the URL, commands acted on an empty SQLite database

**How it showed.** The URL was in the service's environment and not in the operator's shell. `wade restored` made an empty database and marked it.
`wade backup` then copied that, and `wade rotate-key` left the stolen key in use. Each reported success.

**The cause.** No URL meant SQLite, and a missing file meant a new server.

**The fix.** A process on PostgreSQL and `wade migrate` leave the file `on-postgresql` in the data folder, and SQLite is refused while it is there,
or while only `migrated.sqlite` is. `wade restored` and `wade sign-anyway` refuse a database on which no server has run.

**The test.** `without_the_url_no_command_turns_to_an_empty_sqlite_database`, `an_empty_database_is_not_marked_as_restored`.

**The cost.** Going back to a SQLite backup takes removing that file.
