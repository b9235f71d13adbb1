# A keyless kick from beside our join closed nothing

**Found by** the simulator, in seed 107000015 at `74815e76`, and then shown on a real server with honest peers.

**How it showed.** In a partition a moderator kicked a user. We joined on the other side, and could not get that moderator's key. Our resident built on the kick, and we gave the kicked server the next message whole.

**The cause.** No change was [attested](../attested-changes.md) that seemed older than our join, since the state there was taken to have it. The other side of a partition is shallower and earlier too.

**The fix.** Such a change is passed over only if the state at our join has gone past it, or the join is seen to descend from it.

**The test.** `a_keyless_kick_from_beside_our_join_closes_what_follows_it`.

**The cost.** One bounded walk and a question to the witnesses, for each old change without a key. One that is truly an ancestor and lost in resolution now closes and flags too, if we do not hold the way to it.
