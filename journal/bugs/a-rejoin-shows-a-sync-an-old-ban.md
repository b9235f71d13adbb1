# A rejoin shows a sync an old ban

**Found by** a model testing the clients' fixes.

**How it showed.** A user left a room, and was invited, banned, unbanned and invited again. As she accepted, her running sync put the room under `leave` with the old ban.

**The cause.** The rejoin first catches up, which made the old ban her membership record in place of the newer invite.

**The fix.** While we are out, an invite or a knock from outside is not replaced by the exit that the user was shown before it, or by what led to that exit.

An earlier ban that was fetched before the last one looked like a ban that had crossed the invite, and was still shown. Now [nothing shallower than the invite is](../asking-about-invites.md#old-bans).

**The test.** `a_rejoin_shows_a_running_sync_no_old_ban`.
