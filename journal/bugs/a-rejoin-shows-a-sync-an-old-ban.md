# A rejoin shows a sync an old ban

**Found by** a model testing the clients' fixes.

**How it showed.** A user left a room, and was invited, banned, unbanned and invited again. As she accepted, her running sync put the room under `leave` with the old ban.

**The cause,** from reading: the rejoin first catches up, which makes the old ban her membership record in place of the newer invite.

**Not fixed.**

**The test.** `a_rejoin_shows_a_running_sync_no_old_ban` is expected to fail.
