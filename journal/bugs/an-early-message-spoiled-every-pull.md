# An early message spoiled every pull

**How it showed.** After an outage at the peak, a server stayed tens of thousands of events behind although Wade peers had them.

**The cause.** It named messages that it had only shown early as milestones. The peer took it to have their ancestors, and began each pull
in the middle of the gap. Those pages filled the quota, which then also refused pages whose parents were only waiting for their turn.

**The fix.** Neither an early message nor a bridge is a milestone. An event whose parents lacked nothing when they came lacks nothing
itself.

**The test.** `a_message_that_was_shown_past_a_gap_is_no_milestone`, `a_full_quota_takes_a_page_whose_parents_only_wait_for_their_turn`,
and the scenario `away-beside-wade-peers`.

**The cost.** None.
