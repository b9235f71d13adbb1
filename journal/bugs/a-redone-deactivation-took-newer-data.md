# A redone deactivation took a newer password and key backup

**Found by** a model testing recent fixes.

**How it showed.** The database lost a deactivation and its reactivation. A process with another ledger served the user for a while. When the first took over, her newer password and key backup were gone.

**The cause.** A deactivation was redone whole, whatever had been set since.

**The fix.** If it was undone, and the account has a newer password, role, session or email address, or a device was seen since, only the rights from before it end. The user's data stays.

**What is left.** A device's use is noted only every ten minutes. If that is all that happened, the data is still deleted (the story `a_lost_deactivation_that_was_undone_takes_what_an_old_session_saved`).

**Test.** `a_deactivation_that_was_undone_ends_only_the_rights_from_before_it`, and the story `a_lost_deactivation_that_was_undone_takes_nothing_newer`.
