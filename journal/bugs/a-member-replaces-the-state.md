# A member replaces the state

**How it showed.** A message cited the room's heads and an invented parent. A second server name told the state before it, and the founder
was out of the room.

**The cause.** The supplied state was taken as it was told, and the message then replaced every head.

**The fix.** What a supplied state adds is replayed onto our own, and again onto that of each parent that turns up. See [the
decision](../what-a-peers-state-may-change.md).

**The test.** `what_a_state_across_a_gap_omits_or_puts_back_stays_as_it_is`, `a_state_across_a_gap_brings_only_what_our_own_allows` and
`a_withheld_parent_counts_when_it_comes_though_another_never_does`.

**The cost.** One more resolution for each such state. If resolution really did remove an entry during a gap, we keep it until the gap is
filled. The room has one more saved field.
