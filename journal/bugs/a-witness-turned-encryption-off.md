# A witness turned encryption off

**How it showed.** A witness left a dead administrator's `m.room.encryption` out of its state, and we rejected the event.

**The cause.** Any event without a first-hand key fell if one witness lacked it.

**The fix.** A server outside the room strikes out nothing. Nor does a witness strike out encryption, or a ban, an ACL or a closing rule
that verifies under a key which no witness contradicts. Other events still fall, since nothing tells them from a resident's forgeries.

**The test.** `a_witness_cannot_turn_off_encryption_or_lift_a_ban_by_leaving_out_a_dead_servers_events`.

**The cost.** A resident can forge such an event in a dead server's name, and only a short history or the true key takes it out.
