# A server that joined during our resync missed our messages

**Found by** a model checking a record of clients' requests.

**How it showed.** Carol joined a private room whose history is for the joined only. While her state was partial, Sam joined from Synapse, and she sent 30 messages. None was pushed to
his server, even at full state. When a third server spoke before repair did, Synapse fetched only the last ten.

**Cause.** A provisional join to a private room earns nothing, since it may be a banned user's. The end of the resync added the server, but owed it only what was queued from then on.

**Fix.** A server that is added then, or after a lie has been corrected, is also owed each earlier event of the outbox before which it had a member. Nothing goes out before the state is full,
and what it may read of each event is decided as before. A server that has left again by then is pushed nothing.

**Tests.** `a_server_that_joins_a_private_room_during_the_resync_is_pushed_all_since_its_join` and
`a_server_that_joins_a_private_room_under_partial_state_is_owed_what_we_said_while_it_was_in`.
