# A banned user wrote history while our state was partial

**How it showed.** A user was banned before our join. While our state was partial, their server pushed a message on parents from before the ban. It stayed when the state was full,
and backfill also showed the whole chain of new messages that it cited. An outsider did the same in a closed room, with a join from when it was public.

**The cause.** Nothing soft-fails under partial state, or in backfill. The state before each of those messages allows it.

**The fix.** An old message is noted unless backfill has shown it to be an ancestor of our join, which nobody can become afterwards. A noted message is hidden if the full state at
our join bans its sender, or has closed the room to a sender whom it lacks and whom nobody has let in (`timeline/backdated.rs`). It is shown after all if it proves to be an ancestor. So ancestry is now followed through an event that cannot be stored,
and from the state events at which backfill resumes after a lost one. At first this [hid true messages too](true-messages-were-taken-for-backdated.md).

**Tests.** `what_a_banned_user_backdates_under_partial_state_is_not_in_the_history`, `what_they_truly_said_is_shown_though_backfill_comes_to_it_by_a_side_branch_first`,
`what_a_banned_user_truly_said_is_shown_behind_an_event_that_cannot_be_stored`, `what_a_banned_user_truly_said_is_shown_behind_an_event_that_is_lost`, `an_outsider_adds_nothing_to_the_history_of_a_closed_room_but_a_guest_does`.

**The cost.** New fields of the room, which are empty in older databases. Such a message is shown until the state is full. An honest message of a user who was then banned, or whose join crossed the closing, is hidden
if our join does not descend from it, for as long as the current state keeps its sender out.

**Since then.** That rule went by the state at our join, and only for messages. [A wider one](../which-old-events-are-history.md) has taken its place.
A message that does not claim to be older than our join is news, and stays as on Synapse.
