# A leave after a restore left the client with lost state

**Found by** a model checking a record of clients' requests.

**How it showed.** A lazy client kept a stale member after a restore, a leave and a rejoin.

**The cause.** A room is held back from a lost token while it catches up, and is then given whole. That was owed only for joined rooms, so after a leave the client was taken to have followed it.

**The fix.** It is also owed for a room that the user has left since the token.

**Tests.** `a_room_that_is_left_right_after_a_restore_is_put_right_in_the_client`.
