# An invented user's receipt came with the full state

**How it showed.** Four times in one run of the audit, a client got a room within 0.03 s of its state becoming full, and with it the receipt of a user whom a member had made up. No sync takes that back.

**The cause.** Such receipts are [deleted](receipts-of-invented-users-stayed.md) by a later commit than the one that makes the state full.

**The fix.** Both kinds of sync, and a bridge's transactions, leave out the receipts of other servers' users whom the state lacks or bans, if that state is full at the position which they report.
The deletion goes a page at a time. It used to read all of a room's readers at once, and every name that joins may bring 20,000.

**The tests.** `no_sync_has_both_the_full_state_and_the_receipt_of_an_invented_user` and `invented_users_receipts_leave_the_disk_however_many_they_are`. Bridges have none.

**The cost.** One look-up in the state for each receipt that is given out, in rooms that have had unconfirmed receipts since the start, and in all rooms for a moment after it.
In those rooms a member who is banned later has their receipts left out too.
