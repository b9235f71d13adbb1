# Only the resident hears one who leaves at once (open)

**Found by** a model reviewing [the wait for the witnesses](a-newcomers-messages-went-to-all-who-were-listed.md).

**How it showed.** In a test of the engine, a user joins a room that is not open, speaks, and leaves before the state is full. No server but the resident, which may be dead, is given the message.

**The cause.** Messages go only to the resident while the state is partial, and nothing else ends that wait. Synapse tells no state to a server that has left.

**The fix.** None. To give the messages to every listed server at the leave would bring back the leak that the wait has closed.

**The test.** `a_member_of_a_closed_room_is_given_what_our_user_said_before_leaving_under_partial_state` is expected to fail.
