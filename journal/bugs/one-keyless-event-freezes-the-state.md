# One event whose key nobody serves froze the room's state

**How it showed.** A moderator on a server that we could not reach set the topic. No later change of state on that branch ever counted here.

**The cause.** The descendants asked a peer for the state before them, and a state that listed the event was unusable as a whole. An event that
cited it as an auth event could not even be stored.

**The fix.** Once the room has full state, a peer's state is used without the events that no key verifies, with our own entries in their slots
(`peer_client/unusable.rs`). An event that cites one is stored as if it cited our entry, if that allows it (`judge/auth_substitutes.rs`). Three witnesses
are first asked for a better copy, and its server has 20 s in which to come back. The event is still sought, and the state is derived again when it comes.

We thought of storing the event as a rejected one. But state resolution relies on no accepted event having a rejected one in its auth chain,
so a forgery could have come back through a fork.

**Tests.** `the_room_goes_on_without_a_member_whose_key_neither_we_nor_a_witness_have`, `the_room_goes_on_without_the_levels_of_a_moderator_whom_we_cannot_reach`.

**The cost.** A state that lacks more than 16,000 such events is still unusable. Until the key turns up, our state differs from the room's in that slot.
Stand-ins brought two more bugs: one [outlasted the missing key](a-stand-in-outlasts-the-missing-key.md), and one [served a made-up event](an-event-counts-that-cites-a-made-up-one.md).
