# An outsider's junk kept newcomers out for good

**How it showed.** An outsider pushed a few hundred events that cite invented ones, and went away. From then on a newcomer's message was refused unless its join reached us by another way.
With a few hundred names, even a join that lacked nothing was refused.

**The cause.** What we have acknowledged is never dropped, so the strangers' pool of pending events stayed full, and so did [their overdraft](outsiders-used-up-the-members-overdraft.md).

**The fix.** The pool can still be filled, since whatever emptied it would have to drop events or store them without end, and the outsider could fill it again. But a newcomer no longer needs a place in it.

- When a stranger's short transaction is refused, we ask that server for the 16 nearest ancestors while the request is open, and take each as if it had been pushed first (`inbound/ancestors.rs`).
  So they get no trust that a push would not. Once the join is in, the rest is a member's.
- Strangers have no overdraft any more. Beyond the pool, an event is taken if it goes straight into the graph, and is otherwise refused.

**The tests.** `a_newcomers_message_is_taken_with_its_ancestors_after_a_flood_if_its_join_comes_no_other_way` and `outsiders_do_not_keep_out_a_newcomers_join_that_lacks_nothing`.

**The cost.** One request to the sender for each refused transaction, which counts as 32 KiB that its address has pushed. While the pool is full, a stranger's event that needs a costly merge is refused until that is done,
and for good if it fails its own auth events, since no merge is worked out for such an event.

**What is left.** While the pool is full, a newcomer is refused until its join comes by another way, if that and what it lacks are not among those 16, or if they take over 32 KiB or two seconds.
The join itself is now [asked for by its ID](a-newcomer-far-ahead-of-its-join-was-refused.md).
