# A user who was held as they came back got events twice

**Found by** the simulator, in seed 240 of one build.

**How it showed.** A forged ban put a user out under partial state. Resolution brought them back in a commit that also began a hold. A sync gave the room as joined, with two events from while they were out. When the hold had ended, the next gave both again.

**The cause.** A held user's sync ends at the mark before the hold, and there they were still out. The first sync went by their present membership, and gave the room up to that mark. The second went by the mark, and took the client to have had nothing since the departure.

**The fix.** A room is not given as joined while it stands at a mark at which its user was out.

**The test.** `a_user_who_is_held_as_their_kick_loses_is_shown_no_event_twice`.

**The cost.** Such a user hears of their return only when the hold ends.
