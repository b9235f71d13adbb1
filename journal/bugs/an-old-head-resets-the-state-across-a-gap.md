# A head from before a gap put out those who had joined during it

**How it showed.** While we heard nothing, a closed room was opened, people joined, and it was closed again. One later event was lost for good. Our state lacked the new members.

**The cause.** We could not see that the event after the gap descends from our old head, so we resolved the two. That replays both join rules before the joins.

**The fix.** A head is given up, and becomes a tip, if the state after the gap differs from its own only by events that are deeper and later than it (memberships and levels must cite what they replace), and resolving the two would change
that state (`heads/before_gap.rs`). One of those events must be [a power event that wins](a-member-made-our-messages-skip-their-last.md). If the gap is filled and does not lead to it, it counts again.

**Tests.** "those who joined during a gap that is never filled stay in", "a head that proves to be beside the gap counts again",
"a ban beside the gap does not give way to what crossed it".

**The cost.** One resolution on the room's writer for a gap with up to 4,096 changes, and a larger gap is left as it was. If the head was really beside the gap, our users' events do not descend from it until the gap is filled.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `a_head_that_an_older_database_has_behind_a_bridge_stays_there_until_the_gap_proves_to_lack_it`.
