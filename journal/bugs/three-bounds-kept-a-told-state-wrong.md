# Three bounds kept a told state wrong

**Found by** a model reading [the bounds](../beyond-the-bounds.md).

| How it showed, and the cause | The fix | The cost |
|---|---|---|
| A peer could take back only 1,024 of its additions to a room's told states. | All are kept, until their state is checked or no longer a peer's word. | The list is saved whole, at about 100 bytes for each addition. |
| A new change of state was sought only in the latest 16 told states, so its loser stayed in an older one. | It is sought in all, unless it was stored since the last commit. Then no peer's state can have it, and only its children are looked at. | A change that has waited costs a look-up for each told state. Any other costs less than before. |
| A ninth witness's dispute was dropped. | Only the strangers' queue has a bound. The witnesses are few anyway. | None. |

**The tests.** The one of additions went with their record, which [disputes](../disputed-states.md) have replaced. The others are `a_member_keeps_no_loser_by_telling_many_more_states_before_its_winner_reaches_us` and `every_witness_that_disputes_our_state_is_heard`.
