# A newcomer's only copies were given to nobody

**Found by** the simulator, in seed 55001060.

**How it showed.** A resident lost its disk, and 19 of its messages survived only in the history that a newcomer had fetched. No other server ever got them.

**The cause.** Their ancestors were lost, so nobody could tell their states. Such a message goes to the servers that were in the room at a known ancestor. Before our join that is an auth event, whose state we never asked for.

**The fix.** We ask for it when we give up on the state of an old message. That costs one state for each such auth event.

**The test.** `a_late_message_whose_parent_is_lost_is_passed_on_by_the_state_at_an_auth_event`.
