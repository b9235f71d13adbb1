# A late parent stopped the room

**How it showed.** A withheld parent came at the end of a chain that began without parents. Nobody could send from then on, even after a
restart.

**The cause.** The state that we derived was empty, the check for a create event refused it, and that failed the turn. The event was pending
on disk, so every later turn failed too.

**The fix.** A derived state is the truth even if it is empty. And a pending event that fails a turn by any fault but the store's, or by a
panic, is passed over for ten minutes.

**The test.** `a_late_parent_with_an_empty_state_does_not_stop_the_room` and
`an_event_that_has_failed_a_turn_stays_pending_and_the_room_goes_on`.
