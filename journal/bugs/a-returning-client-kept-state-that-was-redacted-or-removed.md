# A returning client kept state that was redacted or removed

**Found by** a model checking a record of clients' requests.

**How it showed.** A user left and came back. A lazy client kept a member's name that had been redacted meanwhile, and any client kept a room name that resolution had removed.

**The cause.** What a client keeps of a room that it has left was corrected only in its members, and only by their event IDs.

**The fix.** Slots that have been emptied since the departure are told as empty. Wherever a lazy client's members are corrected, those whose content has changed are given again.
That includes the members that it knew only from citations during partial state.

**Tests.** `a_returning_lazy_client_loses_a_name_that_was_redacted_meanwhile`, `a_lazy_client_loses_an_omitted_members_name_that_was_redacted_in_a_gap`
and `a_returning_client_loses_a_name_that_resolution_removed_meanwhile`.
