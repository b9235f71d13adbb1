# A stranger's refused event was stored all the same

**How it showed.** While [the strangers' pool was full](an-outsiders-junk-kept-newcomers-out.md), a newcomer's join that needed a costly merge was refused. If it was older than our own join,
its next try was acknowledged and never added to the graph. And each refused join of an outsider stayed on disk and queued a merge under a name of its own, which no quota counted.

**The cause.** We found out whether an event would wait by taking it in. That stored it, and a stored event from before our join passes for history.

**The fix.** Its parents, its auth events and its merge are looked at first (`receive/full_pool.rs`). Costly merges for refused events have one payer, and none is queued behind another.
An event that is refused only later, as in a crowd of heads, is taken off the list of waiting bans and restrictions too.

**The tests.** `a_join_from_beside_ours_that_was_refused_is_added_to_the_graph_at_its_next_try` and `refused_joins_are_not_stored_and_queue_one_merge_among_them`.

**The cost.** An outsider who has filled the pool can keep that payer busy. A newcomer's event then waits until we or a member need the same merge, or its join comes by another way.
