# `createRoom` answered 200 and dropped an invite

**How it showed.** A user started a direct chat while the other server was restarting, and wrote into an empty room.

**Cause.** The failure was only logged.

**Fix.** Every invite is tried, and the first failure is the answer, as on Synapse. The error names the room in `room_id`.

**Test.** `an_invite_that_cannot_be_sent_fails_the_request_and_keeps_back_no_other`

**Cost.** The room remains, and a user who tries again makes another.

**Later.** Passing the peer's 429 on made that worse: client libraries repeat a 429 or a 5xx by themselves, and each repeat made a room. Such a failure now has status 424.
Giving the room up was not built, since other invitees may have been told of it. Nor was a queue of invites, since a 200 would again say more than has happened.
The test is `a_request_that_has_made_its_room_does_not_ask_to_be_repeated`.
