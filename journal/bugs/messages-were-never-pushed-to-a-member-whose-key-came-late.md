# Messages were never pushed to a member whose key came late

**Found by** a tester.

**How it showed.** A plain server joined while its key stalled. We went on past its join, and our user sent 20 messages that descended from it. When the key came and the join counted, none was pushed.
Among 150 plain peers, repair had not brought them after seven minutes.

**The cause.** A server was owed our events from the moment at which our *current* state had it in the room. The end of a correction looked back, but only for servers that were not yet among the destinations.

**The fix.** Whenever the state before one of our events is corrected, each server that only the new state has in the room is owed that event. That also covers a join that was lost and turns up.
Delivery already goes back for a stretch that is granted behind a peer's cursor.

To grant from the current state's change would not do. That has the join before the states of its descendants do, so under `joined` history the peer would be pushed redacted copies.

A grant is not taken back if a later correction puts the server out again, as when its leave comes just after its join. Each push still goes by the state as it is then.

**The tests.** Those in `late_members.rs` of wade-rooms. The one about a server that has come and gone passed before, by way of `complete_destinations`.

**The cost.** For each of our own events whose state is corrected, one diff of the members. If that shows a new server, one search of the outbox from its end.

**What is left.** A crash in the second between the grant and the saving of that peer's cursor leaves the events to repair, if the peer had been pushed later ones.
