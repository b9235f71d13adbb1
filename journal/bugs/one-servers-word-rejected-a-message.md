# One server's word rejected a message

**How it showed.** In a large room, a peer told a state beside our join that lacked a message's sender. The message was rejected, and nobody else was asked.

**The cause.** Such a state was [checked only if it could change the room's state](../cross-checking-state.md#what-a-join-costs-to-check).

**The fix.** It is also checked if it rejects any event, or if its power levels or history visibility are not ours.

**The test.** `a_supplied_state_that_rejects_a_message_or_has_other_settings_is_checked`.

**The cost.** More whole lists from plain witnesses, chiefly after scrolling back past a change of either.
