# A deleted upload kept an old database from starting

**Found by** a model testing backups.

**How it showed.** PostgreSQL lost the deletion of the newest upload, and the server exited with "the media folder lacks uploads".

**The cause.** The folder is checked before the ledger is followed.

**The fix.** The check leaves out what the ledger has as deleted.

**What is left.** A standby whose own ledger lacks the deletion can still exit, until the other process has redone it. An empty file in the upload's place cured that too, but a deletion is meant to leave nothing.

**Tests.** `a_database_that_has_lost_the_deletion_of_an_upload_starts`.
