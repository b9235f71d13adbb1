# A takeover undid a newer password

**Found by** a model testing the operator's fixes.

**How it showed.** PostgreSQL lost a change of password, and a process that could not know took a newer one. When the first process took over, its ledger put the lost password over that.

**The cause.** Each lost entry was redone, whatever the database had committed since.

**The fix.** An entry has the hash that it replaced. If another run has made commits since the loss, the password is set only over that hash. Other kinds of entry, such as locks, are still redone over newer changes.

**The test.** The story `a_takeover_undoes_no_newer_password`.
