# Events that nobody signed took over a private room

**How it showed.** A user had her own server invite her to a private room that lives here, and answer her join with power levels and join rules in
the creator's name, under a key that nobody has. It then listed them as the state before her join, and the room was hers.

**The cause.** Unproven events were stored from any answer to a join, and any state that a peer supplied could then hold them.

**The fix.** Both are decided in `engine/judge/unproven.rs`. `takes_unproven` lets them in only while a participation begins, and in our own
name only if we have never had the room's full state. `without_unlisted` takes those that the state at our join does not rest on out of every other
supplied state, with all that cites them. An event is now unproven too if only its supplier lists its key, or if we know its server and not that key.

**Tests.** `a_later_join_adds_no_unproven_event_to_a_room_whose_state_we_have`, `what_came_without_proof_in_a_failed_join_cannot_be_listed_in_a_later_state`.

**The cost.** In a room with a single witness, all of a dead server's state is held as unproven, and that list is saved whole.
