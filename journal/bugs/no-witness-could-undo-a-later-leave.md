# No witness could take a later leave out of a false state

**How it showed.** A moderator banned a spammer beside our join, and left afterwards. A member without power told the state before the ban, with that leave in it. We rejected the ban, and the spammer was joined here for good.
The same lie rejected the old messages of anybody who had left.

**The causes.** A rejection has the state cross-checked, but a witness could only add to it, and no addition replaces a later event. And in a large room the witness was asked only at a common descendant, whose state does not show whether a message was accepted.

**The fix.** A witness that lacks an entry takes it out if it is both deeper and later than the event, and we have it from elsewhere: from the state at our join, or from our own graph since.
It takes nothing out of a state from which the one at our join is worked out. The rule is in [anachronisms.rs](../../crates/wade-rooms/src/view/told_states/future_entries.rs). A state that has rejected an old event is compared by itself.

**The tests.** In `tests/false_pasts.rs`, those from `a_witness_takes_out_a_later_leave_that_has_rejected_an_old_message` on.

**The cost.** A whole list from each plain witness for each state that rejects an old event. And if an event beside our join has a false depth and a false time, a lying witness can now thin out the state before it,
and so reject what follows that event alone, until an honest one is heard after it. At first that [could also cost our own state an entry](a-state-that-no-fork-has-undid-a-setting.md).

## What is left

- A later leave that we have only from supplied states stays, since the event's age is only a claim, and that state may be our only way to a ban (`a_witness_takes_out_a_later_leave_that_is_beside_our_join_too`). So does any in a state from an earlier stay in the room.
- In a large room, a state that was checked at a common descendant is not checked again if it rejects a message only later.
- A stale state is tested for harm only when it is told, so [a later demotion can undo a ban](a-ban-that-a-stale-state-undid-never-came-back.md).
