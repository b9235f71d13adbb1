# A member hid a power event behind a gap, though we had it

**How it showed.** A moderator closed the room while our user spoke. A member built on the closing and withheld one event. Our user's next message did not descend from their last,
even though the moderator's server had sent us the closing with its parents.

**The cause.** A head [gave way](a-member-made-our-messages-skip-their-last.md) to any power event in the state across the gap that seemed newer. We never asked whether we knew better.

**The fix.** It does not give way to one that is in the graph with its ancestors, if it is none of them. If that event comes later, the head counts again (`heads/before_gap.rs`).
A member cannot keep a moderator's server from sending its own event.

**Test.** `our_user_follows_their_own_message_that_a_power_event_is_seen_to_have_crossed`.

**The cost.** A walk over up to 1,000 events for each such head, and a re-authorization from the gap if the event comes late.

**What is left.** Until the power event comes, or if a gap or over 1,000 events lie between it and the head, we cannot tell whether it descends from the head. If it does, an event that cites both
[puts members out](an-old-head-resets-the-state-across-a-gap.md) on every server, which is worse than a skipped message. We thought of asking which changes resolution would undo, and why.
But a member can have a change of its own undone in each of those ways, and every such test spares some honest head that does harm.
`our_user_follows_their_own_message_that_a_hidden_power_event_has_crossed` shows it, and is expected to fail.

**Why no rule can mend it.** We hold the head, the event after the gap, and the power event, whose parent we lack. Those are the very same events whether or not that parent descends from the head.
In one case our next event must cite the head, and in the other it must not. Only the parent can tell, and it may be lost for good, so to wait for it would silence our users.
