# A head from before a gap put out those who had joined during it

**How it showed.** While we heard nothing, a closed room was opened, people joined, and it was closed again. One later event was lost for good. Our state lacked the new members.

**The cause.** We could not see that the event after the gap descends from our old head, so we resolved the two. That replays both join rules before the joins.

**The fix.** A head is given up, and becomes a tip, if the state after the gap differs from its own only by events that are deeper and later than it (memberships and levels must cite what they replace), and resolving the two would change
that state (`heads/before_gap.rs`). One of those events must be [a power event that wins](a-member-made-our-messages-skip-their-last.md). If the gap is filled and does not lead to it, it counts again.

**Tests.** `those_who_joined_during_a_gap_that_is_never_filled_stay_in`, `a_head_that_proves_to_be_beside_the_gap_counts_again`,
`a_ban_beside_the_gap_does_not_give_way_to_what_crossed_it`.

**The cost.** One resolution on the room's writer for a gap with up to 4,096 changes, and a larger gap is left as it was. If the head was really beside the gap, our users' events do not descend from it until the gap is filled.
