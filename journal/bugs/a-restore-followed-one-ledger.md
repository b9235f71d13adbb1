# A restore followed one process's ledger

**Found by** a model testing the operator's fixes.

**How it showed.** On PostgreSQL, a session and a password that were ended before a takeover worked again after a restore.

**The cause.** Each ledger had only its own process's entries, and once one process had noted the restore, no other redid anything.

**The fix.** The database keeps the latest entry on each subject, and a process that takes over copies those that it has missed. A process whose last commit is lost redoes its entries even if another has noted the restore. That costs a row of about 200 bytes for each device that has logged in, and for each delayed event that was restarted or cancelled.

**The test.** `the_process_that_was_last_active_redoes_what_the_others_did`, and the story `a_restore_revives_no_session_that_ended_before_a_takeover`.
