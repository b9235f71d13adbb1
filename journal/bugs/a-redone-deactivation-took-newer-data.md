# A redone deactivation took a newer password and key backup

**Found by** a model testing recent fixes.

**How it showed.** The database lost a deactivation and its reactivation. A process with another ledger served the user for a while. When the first took over, her newer password and key backup were gone.

**The cause.** A deactivation was redone whole, whatever had been set since.

**The fix.** If it was undone, and a server has run on the database since, only the rights from before it end. The user's data stays.
A first fix looked for signs of the account's use instead. A device's use is noted only every ten minutes, so what an old session had saved was still deleted.

**The cost.** In that case the data from before the deactivation stays too.

**Test.** `a_deactivation_that_was_undone_ends_only_the_rights_from_before_it`, and the stories `a_lost_deactivation_that_was_undone_takes_nothing_newer` and `a_lost_deactivation_that_was_undone_takes_what_an_old_session_saved`.
