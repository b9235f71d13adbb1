# A member brought back the loser of a race

**How it showed.** In a review, in room version 12. A moderator promoted a member while the founder banned him, so the promotion lost. The member had invented a parent meanwhile.
In a cross-check it then told the state there with both events, and had its power back, here alone. A ban, a join rule and a join that had lost came back in the same way.

**The cause.** Resolution in version 12 [ignores what two states share](a-forgery-rides-on-a-supplied-state.md). We tested each addition to a supplied state, and not what it did to the entries that were there already.
The loser could be there from the start, or come in as one that [a stale state seemed to have undone](a-ban-that-a-stale-state-undid-never-came-back.md).

**The fix.** From version 12, a stranger's additions are refused if resolving the result with our state would bring in what ours does not allow, and would not without them. The rule is in losers.rs.

**The test.** "a member does not regain power by adding to a supplied state what had defeated it".

**The cost.** Two resolutions whenever a stranger adds to a supplied state. Its other additions to that state are refused too.

## What is left

A member who has the winner before we do can tell both at once, and the loser then stays until the gap is filled or its slot changes again.
At that moment it is just what we would be told if the winner followed the loser. A cure would test every supplied state again when one of its entries joins the graph. That has not been built.

The rule can refuse the truth too: a demotion that undoes a closing, so that a join counts again. That lasts until a witness is heard or the gap is filled.
At first it did so in every version, though it protects nothing in the earlier ones ("an honest member adds a demotion that lets a join count again").

They are open to a lesser form, with the rule or without it. A kick can lose to its target's new name, which the target follows by closing the room. A member who tells a state with the kick and the closing
has the kick win here, until the gap is filled ("before version 12 a member does not bring back a kick that has lost"). The rule lets it pass, since our state allows that kick.

**Since then.** [Another rule](../told-states.md#where-no-witness-can-tell) has replaced this one, and cures all three.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `servers_that_are_told_different_states_at_different_moments_derive_the_same_ones`.
