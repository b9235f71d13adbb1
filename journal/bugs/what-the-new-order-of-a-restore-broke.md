# What the new order of a restore broke

**Found by** a tester.

**How it showed.** A redaction of another room's event blanked that after a restore. A redone purge dropped a later redaction in its room. A closed room that was opened again signed before it had caught up. On PostgreSQL, another process that started first repeated to-device messages. Also, as before, a person who had been deactivated got a new account by single sign-on.

**The cause.** The ledger had begun to note redactions whose target the room lacks. Debts were now saved before purged rooms were unlisted, which drops them. The room was opened after the command had told the others of the loss. That process lacked the ledger's list of runs. A lost link whose account exists was ignored.

**The fix.** Such redactions are not noted, as before. Purged rooms are unlisted first. Opening a room counts as a new loss. The command records each acknowledgement by a run that the database has. That login is refused.

**The test.** `whichever_process_starts_first_redoes_the_ledger_that_the_command_has_found`, `a_redaction_in_another_room_hides_nothing_after_a_restore`, `a_purge_that_is_redone_drops_no_later_redaction`, `a_closed_room_that_is_opened_again_catches_up_before_it_signs` and `a_person_who_was_deactivated_gets_no_new_account_after_a_lost_disk`.

**The cost.** None that shows.
