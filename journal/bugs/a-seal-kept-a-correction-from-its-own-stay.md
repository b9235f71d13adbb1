# A seal kept a correction from its own stay

**How it showed.** In the simulator (seed 719956 at `12ef8530`). A liar left members out of the state at our join to a private room, so we rejected their events. Our user left, and came back through one of those members.
A witness corrected the lie, but the events stayed rejected, and so did the join rules and power levels that cited them.

**The cause.** The earlier stay was [sealed](a-made-up-state-reads-around-its-seal.md), and no state is derived from a sealed one. That also held within the sealed stay, so the correction reached only the event at which the state was supplied.
Nor could the seal be lifted, since that takes a server whose state is the same as ours.

**The fix.** Re-authorization derives an event's state anew from sealed parents if it had one already, and its row is older than the seal. No later stay gets a state that way. Whom a seal lets read was fixed when it was set.

**The test.** `a_correction_reaches_an_earlier_participation_that_is_still_sealed`.

**The cost.** A witness of a stay that is not yet confirmed can change the verdicts of the earlier one, by correcting a state of that which is still unchecked. In a public room it always could.
