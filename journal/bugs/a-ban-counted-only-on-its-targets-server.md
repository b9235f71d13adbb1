# A ban counted only on its target's server

**Found by** the simulator, in seed 95 from `3146b44b` on. [Its story](../simulator-sweeps.md#a-ban-that-counts-only-on-its-targets-server) has the cures that were weighed.

**How it showed.** A ban reached only its target's server, and its parent was lost with the banner's. That server [obeyed it](a-ban-whose-parent-we-missed-never-counted.md), and the others could not place it. So the room counted the user in for good, and their own server did not.

**The cause.** Wade servers remind a server that is out of the joins that they still count. We heeded that only for a room of which we had no record, since otherwise our own events are the better word. Here they are a word that nobody else can follow.

**The fix.** If we are out by a removal whose state was guessed or told, a reminder is looked into. If the witnesses still count the join, we sign the user's leave on the room's heads. Wherever the removal counts later, it beats that leave in resolution.

**The test.** `a_user_whose_ban_counts_only_at_home_does_not_stay_joined_elsewhere`.

**The cost.** A push for a room that we are out of reads its heads. The user's membership is `leave` elsewhere, and they stay out if the removal later loses.

**What is left.** A server with another member there is sent no reminder, and nor is one among plain peers only. To sign the leave at once would cover both. But then nobody whose ban came across a gap would be back when it loses, and that is the usual way in which Synapse sends a ban to a server that was down.
