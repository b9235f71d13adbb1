# A dropped table passed for damage

**Found by** a model repeating the PostgreSQL tests under load.

**How it showed.** A dump was put back under a running server, which stopped with "the database is damaged" and did not start over.

**The cause.** The disk is measured by the size of each table in the schema. PostgreSQL gives `NULL` for one that was dropped since the statement began, and a column of the wrong type counts as damage.

**The fix.** Such a table takes no bytes.

**Test.** `a_table_that_is_dropped_while_it_is_measured_is_no_damage`.
