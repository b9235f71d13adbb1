# Sliding sync gave no account data for an invite

**Found by** a model testing clients.

**How it showed.** An invite's tags were never sent.

**The cause.** All extensions applied only to joined rooms.

**The fix.** Account data applies to every selected room that is not forgotten.

**The test.** `an_invite_comes_with_its_account_data_and_so_does_the_join`.

**The cost.** It is sent again with each of the user's join events, even one that only changes their profile.
