# A takeover undid a newer password

**Found by** a model testing the operator's fixes.

**How it showed.** PostgreSQL lost a change of password, and a process that could not know took a newer one. When the first process took over, its ledger put the lost password over that.

**The cause.** Each lost entry was redone, whatever the database had committed since.

**The fix.** No entry is [redone over a newer one](a-takeover-redid-a-lock-over-a-newer-change.md).

**The test.** The story `a_takeover_undoes_no_newer_password`.
