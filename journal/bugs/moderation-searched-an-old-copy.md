# Redacting a user and quarantining a room searched an old copy

**Found by** a model testing the operator's tools.

**How it showed.** After a restart or a restore, `wade users redact` and `wade media quarantine ROOM` succeeded with a count of 0. The spam then arrived and was shown.

**Cause.** They knew of gaps and partial state. They did not wait for the check that follows a start, for a room that was catching up, or for one that the backup lacked.

**Fix.** Each room has 20 s to catch up and to take in its backlog, and the command fails if it has not. A redaction also names the lost rooms in which somebody here could have made it.
The cost is that wait, and that a lost room which never comes back is named each time.

**Test.** `redacting_a_user_after_a_restart_reaches_the_backlog`, `redacting_a_user_reaches_what_the_server_has_missed` and `redacting_a_user_reaches_a_room_that_the_backup_lacks`.
