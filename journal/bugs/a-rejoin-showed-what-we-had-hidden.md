# A rejoin showed what we had hidden

**How it showed.** In the audit's `backdating`, a banned user's backdated events were in the history of a server that had joined again. A member had cited them, and the new join descended from that.

**The cause.** Backfill took every ancestor of a join for true history, even one that we had soft-failed or held back. But honest servers cite what they hide, in order to merge it away.

**The fix.** An event that an earlier participation hid, because its sender had been put out, does not count as an ancestor of a later join (`history/hidden_before.rs`). It is
[held back](../which-old-events-are-history.md#the-rule) when backfill comes to it, or when news brings it into the graph again. It is still shown if a member built on it before hearing of the removal, or if its sender is back.
Under partial state, anybody whom our last full state does not keep out counts as a member, since they may have joined while we were away.

**The tests.** Those in [tests/cited_backdating.rs](../../crates/wade-rooms/src/tests/cited_backdating.rs).

**The cost.** A true message that crossed its sender's removal, and that we hid, is no longer brought out by a rejoin. A new set of flags, `hidden before`, which older builds ignore.
If the join itself cites such an event, one page of history is fetched unasked.

**What is left.** An event that we did not have before the join. [Nothing tells it from a true one](../which-old-events-are-history.md#what-no-rule-can-tell).

An answer with several parents, whose state backfill cannot work out, is taken for a merge, so a true message stays hidden (`a_soft_failed_message_stays_hidden_though_an_answer_with_two_parents_follows_it`).
To search its other parents for the removal was tried and dropped: it did not always settle the question, and after a second ban it let true merges pass.

Nor does an answer always count if we learn of it at a second return, after a stay that ended under partial state and in which nobody scrolled back (`a_soft_failed_message_stays_hidden_though_we_learn_of_an_answer_at_a_second_return`).
To take a parent that an anchored event awaits for an ancestor mended that only where the state was full before the scroll.

An accomplice who joins on top of a hidden message counts as having answered it. Under partial state that is so even if they have been banned, or their join has lost to a closing, and full state does not
hide the message again (`a_soft_failed_message_stays_hidden_though_a_banned_accomplice_has_joined_on_top_of_it`). To count no stranger hid true messages for good.

The rule has changed since: [what was hidden or redacted stays so](../what-was-hidden-stays-so.md).
