# A restore without the ledger brought back changed passwords

**Found by** a review.

**How it showed.** By default the ledger is lost with the disk. A stolen password that had been changed then worked again, unless the operator gave `--reset-passwords`.

**The cause.** The safe choice was an option, since it locks out whoever has no email address.

**The fix.** It is the default, and `--keep-passwords` leaves it. Refusing the restore until the operator chooses would have stopped every existing script in the middle of an outage. `wade doctor` says whether the ledger is on the data folder's disk.

**The test.** `a_password_that_was_changed_stays_ended_though_the_ledger_is_lost_too`, and the random orders of restores.

**The cost.** After such a restore a user without an email address or single sign-on needs an admin.
