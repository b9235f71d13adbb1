# A member's false state before an old event undid the state at our join

**How it showed.** In a random siege of the engine, a member without power cited a true event from before our join, and told the state before it. Afterwards our users could never speak again, or a ban was gone from our state.

**The causes.** A member's word on the past was tested only for what it would add to our state. It could still have a later leave of that event's sender, or omit them. The event was then rejected, and with it all that cites it:
for a join rule, every join since, ours too. A witness can only add to a state, so none could take the later leave out. Secondly, if the false state had any event from after our join, it was carried forward to the next event that
had a supplied state. That could be the parent of our join, whose state it then replaced.

**The fix.** The state at our join is the witnesses' word (ruling 9), so nothing that it has or rests on is rejected by a state from further back, and no such state is carried forward to it. The exception is the few events from
which we work that state out, since correcting those is how a witness or the whole history corrects it. Where history has expired or was imported, the first state that we keep takes its place.
The rule is in [state_at_join.rs](../../crates/wade-rooms/src/engine/judge/state_at_join.rs).

**The tests.** Those in `tests/false_pasts.rs`, and the story `a_members_false_past_does_not_reject_our_join`.

**The cost.** If the witnesses' state rests on an event that the rest of the room rejects, we go on counting it until the whole history shows that. A state event that is about to be rejected costs a search of those that cite it.

**What is left.** Such a lie can still reject an old event that the state at our join does not rest on, such as a message from a user who has left since, [until a witness is heard](no-witness-could-undo-a-later-leave.md).
