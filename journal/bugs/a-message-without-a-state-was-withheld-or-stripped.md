# A message without a known state was withheld, or served redacted

**Found by** the simulator, the audit, and a model that read the code.

**How it showed.** A member that had been in the room got a redacted copy of a message whose parent or auth event was missing, and Synapse keeps that. `/backfill` left out messages that had come only with a page, or that we hid on an estimate. The only copy of a late message was not passed on after a rejoin.

**The cause.** "Not known" was answered with a redacted copy or a gap, and only some requests had the state sought. A search that was given up while we were out of the room was never begun again. Whether a server had been there went by four of its members and sixteen changes of each.

**The fix.** A member's request for a held message has its state sought, sixteen a minute in each room. A page ends before such a message, and if it would be empty the peer is told to ask again.
Where nobody can tell the state, the message goes whole to each server that has had a member ever since a known ancestor, also if its auth event is the one that is lost. Another server that seems to have been there gets nothing.
Any stored way from the message to the join that began a member's stay will do (`a_message_behind_a_lost_event_goes_to_a_server_whose_join_it_follows_on_another_branch`).

**What no server can do.** If the only way is through the lost event, that may follow the join or lie beside it. We hold the same events in both cases, and in the second the message may be closed to that server (`nothing_shows_whether_a_lost_parent_follows_a_servers_join`).

**The tests.** `a_page_does_not_leave_out_a_message_whose_state_is_still_being_sought`, and those in `only_copies.rs` and `tips.rs` of wade-rooms.

**What is left.** A server whose every stay is later than such a message, by both depth and time, still gets it redacted. Without that its history would end there, and one invented parent would cut every newcomer off from the room's past.

**What failed.** Giving it whole to whoever seems to have been in an open room. The lost parent may be the very setting that closed the room.
