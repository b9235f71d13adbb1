# `wade migrate` never finished on a database that held no server

**Found by** a model testing the operator's tools.

**How it showed.** Every run asked for another.

**The cause.** It copied a database without an owner, and a move ends only with one.

**The fix.** Such a file is removed, and nothing is copied.

**Test.** The story `migrate_finishes_on_a_database_that_holds_no_server`.
