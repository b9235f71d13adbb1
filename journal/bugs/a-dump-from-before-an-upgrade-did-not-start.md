# A dump from before an upgrade did not start

**How it showed.** An operator who restored a dump of PostgreSQL as the guide said, after an upgrade had come between, got `relation "gap_notices" already exists` from every command.

**The cause.** `pg_restore --clean` drops only what the dump has. The upgrade's new tables stayed, beside the old version of the schema.

**The fix.** The guide has the old database renamed, and the dump restored into a new one.

**The test.** By hand, both ways, with the saved database of 0fcd0f4. `every_older_postgresql_database_opens_and_answers_as_before` opens old dumps in an empty schema.

**The cost.** The disk holds both databases until the old one is dropped.
