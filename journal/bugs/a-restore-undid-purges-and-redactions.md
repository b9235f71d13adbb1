# A restore undid purges and redactions

**Found by** a model rereading the operator's pages.

**How it showed.** A room that was purged after the backup could be read again. So could a redacted message, if no peer had the redaction.

**The cause.** The ledger noted neither.

**The fix.** It notes both. The room is purged again unless it has had an event since, and what our users had redacted is erased. An erased message shows no edits.
A restore may be meant to undo a mistake, so `--undo-removals` leaves both alone.

**The cost.** Each of our users' redactions waits for one more sync of the disk.

**What is left.** A SQLite database that was put back without `wade restore` may be the only copy, so its rooms are only named in the log (`a_purged_room_is_not_shown_from_an_old_data_folder`).
State is erased only in a room without other servers, since ours must have the same content as theirs. A client that had missed the lost redaction is not told.

**Tests.** `a_room_that_was_purged_after_the_backup_stays_purged`, `a_purge_that_postgresql_has_lost_is_done_again`, `a_lost_purge_takes_no_room_in_which_somebody_has_spoken_since`, `a_message_that_was_redacted_after_the_backup_stays_so_without_a_peer`, `an_operator_can_restore_a_backup_to_undo_a_purge_and_a_redaction`.
