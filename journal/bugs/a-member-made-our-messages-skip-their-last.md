# A member made our user's message skip their last

**How it showed.** A member postdated one change of name, gave a second a false depth, and withheld the event after that. Our user's next message did not descend from their last.

**The cause.** A head [gave way across a gap](an-old-head-resets-the-state-across-a-gap.md) to any changes that seemed newer, if resolution would undo one of them. A member can arrange both with its own events.

**The fix.** One of the changes must be a power event that wins in that resolution (`heads/before_gap.rs`). It is the replay of those that does the harm, and a member without power can neither send nor date one.

**Tests.** `our_user_follows_their_own_message_that_a_member_has_forked_around`, `our_reply_follows_a_message_that_a_member_has_forked_around`.

**The cost.** Where a gap has no power event, wrong clocks can make resolution with our old head undo a change, as on other servers.
A head can still be skipped if a moderator's power event really crossed it, is deeper and later, and lies behind a gap. A member who sees such a crossing can make that gap,
but that now works only [until the event reaches us](a-member-hid-a-power-event-that-we-had.md).
