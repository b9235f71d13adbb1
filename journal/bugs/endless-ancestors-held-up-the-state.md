# Endless ancestors held up a room's state

**How it showed.** The room built on a member's event, and that member served us made-up ancestors for it without end. Every later change of state waited for eight minutes or more.

**The cause.** While ancestors flow we wait longer before we [bridge a gap](../long-gaps.md), and anybody's flow counted for everybody's events.

**The fix.** An event waits longer only for a flow that its own sender serves or wrote, or that moderators' servers serve or wrote. Nobody else can make that up.

**The tests.** `a_member_that_serves_ancestors_without_end_holds_up_a_change_of_state_for_two_reviews`, `a_gap_that_the_sender_serves_or_a_moderator_wrote_is_given_longer`.

**The cost.** An honest long gap in which moderators' servers have hardly any part is bridged after two reviews, and then filled behind the bridge.
A member can still hold up changes of state for those two reviews, as it can by withholding a parent.

**What is left.** A moderator's server can hold them up for all eight, since an honest gap that it wrote and serves looks the same
(`a_moderator_that_serves_ancestors_without_end_holds_up_a_change_of_state_for_two_minutes`, which is expected to fail).
