# An import never gave a room that Synapse had held back

**Found by** a model testing imports.

**How it showed.** A client last synced while a join was partial. After the move it got the room's new messages, and never its state.

**The cause.** We ignored the part of its token that says which rooms had become full.

**The fix.** The import keeps each room's place in that stream, and a client from before that is given the room whole.

**What is left.** Earlier imports lack those places.

**Tests.** `a_room_that_synapse_held_back_as_partial_is_given_whole`.
