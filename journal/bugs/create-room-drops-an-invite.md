# `createRoom` answered 200 and dropped an invite

**How it showed.** A user started a direct chat while the other server was restarting, and wrote into an empty room.

**Cause.** The failure was only logged.

**Fix.** Every invite is tried, and the first failure is the answer, as on Synapse. The error names the room in `room_id`.

**Test.** `an_invite_that_cannot_be_sent_fails_the_request_and_keeps_back_no_other`

**Cost.** The room remains, and a client that tries again makes another.
