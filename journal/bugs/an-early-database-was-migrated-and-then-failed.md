# An early database was migrated, and then failed

**How it showed.** A database from before `83b55de` started, was brought to the newest version, and then answered `/devices` with 500. Its own build no longer opened it.

**The cause.** Before `f94834d4` scripts were changed in place, and records were packed in other ways. A database's version is only the number of its scripts.

**The fix.** A database with fewer than that build's 23 scripts is refused before any runs. Any other must have every column that the scripts make, which is checked
in the transaction of the migration. So one that ran a script in another form is refused too, and nothing is committed. The message says that only its own build can use it.

**The tests.** `a_database_from_an_early_build_is_refused_and_left_as_it_was`, `a_database_whose_scripts_have_since_been_changed_is_refused`.

**The cost.** Each start runs the scripts once in memory. The earliest databases are not converted, though some of them would have worked.
