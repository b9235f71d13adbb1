# Presence reached a stranger through a room with partial state

**Found by** a tester.

**How it showed.** A newcomer's sync had the status of a user who shared no room with him.

**The cause.** A user whom the partial state might omit counted as a member, if their server was in the room.

**The fix.** Presence is shown only through a room that is known to have its user.

**The tests.** `a_partial_state_shows_nobody_the_presence_of_a_user_whom_it_may_omit`.

**The cost.** An omitted member's presence is shown from its first update after full state.
