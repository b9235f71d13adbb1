# A banned user's change of name stayed in the timeline

**How it showed.** A user was banned before our join. While our state was partial, their server pushed a change of name on parents from before the ban. It never counted, but clients had it in their timelines, and took it for state.

**The cause.** An old event that was pushed went into the sync timeline, and a change of state that had been there [was never held back](../which-old-events-are-history.md#what-failed).

**The fix.** Under partial state, a change of state that is both shallower and older than our join goes to `/messages` and not into the timeline, and the usual rule holds it back.
If it was pushed it still goes to bridges and notifies, since it may be an honest kick or invite.
One that follows our join, or what has come since, is news whatever it claims. At first it was kept out too, and `what_a_banned_user_slipped_into_a_partial_state_is_withdrawn` failed.

**The test.** `a_change_of_name_that_a_banned_user_pushes_under_partial_state_is_withdrawn`.

**The cost.** An honest change that crossed our join reaches a running client as state, and not in its timeline.

## What is left

An event that is dated after our join is news, and stays, as on Synapse. To keep all such news out of the timeline would hide the messages that cross our join, which a newcomer must see at once.
Only a message from a server that is not listed [is withdrawn at full state](a-banned-server-wrote-to-a-newcomer.md) (`what_a_banned_user_pushes_under_partial_state_is_withdrawn_though_she_dates_it_after_our_join`). It comes back if the ban loses in resolution.

The rule has changed since: [what was hidden or redacted stays so](../what-was-hidden-stays-so.md).
