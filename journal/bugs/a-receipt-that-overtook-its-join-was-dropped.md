# A receipt that overtook its user's join was dropped

**Found by** a tester.

**How it showed.** One link was down for 4 s. A user joined through its far end and read the room. Her receipt got 200 from the server at the near end, which never showed it.

**The cause.** A join travels by way of its resident, and a receipt directly. Those of users who were not in the room were dropped, and their sender owed them no more.

**The fix.** They wait in memory for ten minutes, 64 for a server and 4,096 in all, and are checked each second. Refusing the transaction would stop a plain sender's whole queue, and the disk is not for strangers. So a restart meanwhile still loses them.

**Test.** `a_receipt_that_overtakes_its_users_join_is_shown_after_that`.

**Cost.** Up to 4 MiB, and one look-up a second for each that waits.
