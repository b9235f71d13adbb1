# A second user's join waited for its ancestors

**How it showed.** While the state was partial, a second user joined through a member that the first had not named. That took 3 to 30 s, and could end in a 503.

**The cause.** The join had the parents that the template named, and counted only once we had those. That member's word [cannot make it a head without them](another-users-resident-silenced-us.md).

**The fix.** A template's parents are only an offer. If we are in the room and still lack them after 0.3 s, the join that we send has our own heads as its parents, and the template's auth events.
The resident judges it as any other, and here it counts at once. If the resident refuses it, as it does if it lacks those heads, it is sent the join on the template's parents.
So the room has only one join, unlike when we [signed a second](a-second-users-join-waited-and-failed.md#what-failed).

**The tests.** `a_second_user_speaks_at_once_after_joining_through_a_member_that_the_first_did_not_name`, `a_member_that_lacks_our_heads_is_given_the_join_on_its_own`
and the story `a_second_join_does_not_wait_for_its_ancestors`.

**The cost.** Up to 0.3 s, and one more round trip if the resident refuses. That attempt counts against its limit on joins, and Synapse logs an error for it. A resident that only pretends to refuse
holds two signed joins. It could before too, since we then join through the next server, and either way it can undo a kick (the story `a_join_that_a_resident_kept_undoes_no_kick`).
Synapse keeps only one of the two (`further_joins` of the interop tests).

**What is left.** If each side lacks the other's latest events, and the resident's are slow to come, the join still waits. No request tells us which of our events it has.
