# A new key under an old ID kept every newcomer partial

**How it showed.** A member published another key under the same ID, as a reinstalled server may. No newcomer reached full state again.

**The cause.** Its old events then had a wrong signature, so they were neither proven nor unproven, and a state that listed one was unusable.

**The fix.** An event's ID does not cover its signatures, so a wrong one proves no more than a missing key. In the state at a join, such an event is
unproven: it counts while every witness lists it, and a better copy is sought. In later states it is [left out](one-keyless-event-freezes-the-state.md).

We thought of rejecting it when the present key verifies its sender's earlier events. But a member could then change its key twice, and have newcomers
reject the ban that cites such an event. So that is done only where the signer itself supplies the state.

**Tests.** `a_server_with_a_new_key_under_its_old_id_neither_fails_a_join_nor_keeps_the_room_partial`, `a_resident_cannot_put_an_event_into_the_state_by_signing_it_wrongly_under_a_true_keys_id`.

**The cost.** A resident that is the only witness can pass off a wrong signature, as it always could an unknown key.
