# A former member overturns a true join

**How it showed.** A server had invited our first user, was banned, and dropped its key. It then invited a second
user, and answered that join with a branch from before its ban. Our first user was thrown out of the room.

**Cause.** Our join rested on that server's events, which were now unproven. A later resident could have such
events struck out by denying them, if its answer had a proven event of the same server. The server could make one.

**Fix.** Unless the event is in the name of the creator's server, that server must deny it too.
Test: `a_former_member_cannot_overturn_a_true_join_by_disowning_its_own_events`.

**Cost.** A false join that forges only other members' events stands while the creator's server is silent.

**Later.** A creator's server that had left denied the event honestly, so there the attack still worked. Its denial no longer counts
once a proven event has taken it out of the room. Test: `a_former_member_cannot_overturn_a_true_join_though_the_creator_had_left`. In such a room, a false join that forges
only other members' events stands.
