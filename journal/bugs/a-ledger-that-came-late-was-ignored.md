# A ledger that came late was ignored

**Found by** a model testing the operator's tools.

**How it showed.** A ledger that was copied into place after `wade restore` ended no session.

**The cause.** The note of the restore passed for proof that every lost entry had been redone.

**The fix.** Whether an entry is redone depends only on [its number](a-takeover-redid-a-lock-over-a-newer-change.md), which it keeps.

**The test.** The story `a_ledger_that_is_copied_after_the_restore_still_counts`.
