# A bridge was made to delete an honest message

**How it showed.** A message was accepted under partial state. Nobody supplied the state before it, and by then the room was muted. So it was withdrawn, and the bridge was sent a made-up redaction,
though nothing had rejected the message and it would come back with that state.

**The cause.** Every withdrawal was taken for a rejection. A client fetches an event anew when it comes back, but a bridge has deleted it on another network.

**The fix.** A bridge is sent only the notice for an event that partial state accepted and full state has yet to judge, unless its sender is banned.

**The test.** `a_boundary_event_that_is_set_aside_awaits_its_verdict_so_no_bridge_is_made_to_delete_it`. With real servers the story takes over a minute, since peers must deny the state for that long.

**The cost.** If such an event is rejected later, a bridge that reads no notices keeps it.
