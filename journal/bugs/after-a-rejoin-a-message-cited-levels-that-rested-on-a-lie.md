# After a rejoin, a message cited levels that rested on a lie

**How it showed.** In the simulator a resident gave a stale state, by which our user could change the power levels. They did, left, and came back. Their next message cited that change, and the room rejected both.

**The cause.** Until the state at our join is checked, [messages cite the levels that the join cites](../cross-checking-state.md). But after a short absence we work out the state at the new join ourselves.
No peer had supplied it, so it passed for checked, though it rested on the first one.

**The fix.** It is unchecked for as long as any state of an earlier participation is. And if a message cannot do without an unconfirmed auth event, such as that join,
it still cites the older levels. It used to give up both precautions at once.

Our users' own memberships then cite what the join cites too. At first they cited the state at the new join, which has the change, so a new name or a second user's join fell, with every later message.
They do so only if the join's levels are, or descend from, those of the membership that they replace. Otherwise the old membership could win a resolution.

**The tests.** `a_message_counts_though_its_sender_has_tried_to_change_the_levels_on_a_false_state`, `a_message_that_follows_a_new_membership_counts_after_a_return_on_a_false_state`,
`a_second_user_returns_though_our_rejoin_cites_levels_that_have_lost_a_race`.

**The cost.** None. A message that the older levels do not allow cites the present ones, as before.

**What is left.** If the resident puts that change among the auth events of the new join, the join itself is rejected, as it is with any other false levels (limit 8).

If the membership that is replaced cites levels that have lost a race, the new one cites those of the state at the new join, false or not
(`a_join_counts_after_a_return_on_a_false_state_though_its_invite_cites_levels_that_have_lost`). It could cite the lost levels too, but then only the two servers' clocks would order it and the invite.
