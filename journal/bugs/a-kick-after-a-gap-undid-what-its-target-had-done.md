# A kick after a gap undid what its target had done

**How it showed.** In a review. A moderator banned a spammer and set the topic. One message was then lost, and the moderator was kicked. An honest peer told us the state before the kick, and yet the ban and the topic were gone.

**The causes.** We could not see that the kick follows the moderator's events, so we took them for [heads that had lost a race](../which-heads-count.md), and went back to their parent. Resolving that with the kick replays the kick first.
If the ban and the topic were in the gap too, that parent was our head from the start. It was not [given up](an-old-head-resets-the-state-across-a-gap.md), since we compared it with the state before the kick, where it does no harm.

**The fix.** A head that is in another head's state has lost no race. And a head from before a gap is compared with the state after the event that follows the gap.

**The tests.** `a_kick_after_a_gap_leaves_what_its_target_did_before_the_gap` and `a_kick_after_a_gap_leaves_what_its_target_did_during_the_gap`.

**The cost.** One look-up in each head's state before a change of state is set aside. If a kick's parent is missing, and the kick has crossed both our head and a change by its target that we lack, we keep that change until the gap is filled.

## What is left

A head from before a gap is tested only when the gap is bridged. If the kick comes later, and nothing has merged the two ends by then, it still undoes what its target did during the gap (`a_later_kick_leaves_what_its_target_did_during_a_gap_that_is_still_open`).
A demotion or a closing is replayed first in the same way. Filling the gap mends that, unless an event of ours has cited both ends meanwhile.

We tried testing the heads from before each open gap again at every power event, against the state after that. It mended this story in room versions 10 to 12, and under partial state.
But any member can keep a gap open, and we then cannot see whether a power event after it has crossed a head. A member renamed the room beside our user's message, withheld one event, and was kicked on that branch.
We kept the name, which every other server undid, and our user's next message [skipped their last](a-member-made-our-messages-skip-their-last.md). Both hold without the change, so we took it out.
The two stories differ only in whether the event that we lack descends from our head.

That has been [mended since](../walking-ancestry.md#what-followed-from-it).
