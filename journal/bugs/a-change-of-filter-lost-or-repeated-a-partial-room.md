# A change of filter lost or repeated a partial room

**Found by** a model checking a record of clients' requests.

**How it showed.** A client changed `lazy_load_members` after a sync during partial state. It never got the room's state and first messages, or got those twice.

**The cause.** The request's filter decided whether the last answer had shown the room.

**The fix.** The token says where its holder last had a lazy answer, and a room that has been held back since goes on from there. A client that turns lazy gets
its partial rooms and their device lists at once. An older token is read as before.

**Tests.** `a_change_of_filter_during_or_after_partial_state_loses_and_repeats_nothing` and `a_client_that_turns_lazy_gets_a_silent_partial_room_at_once`.

**The cost.** Tokens have one more number.
