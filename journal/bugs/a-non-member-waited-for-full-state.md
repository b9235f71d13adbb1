# A user who was not a member waited for full state

**How it showed.** In `wild` (seed 9708) a server joined again after an empty disk. Another of its users, who was not in the room, sent a join as a state event. The
request waited for full state, once for 8 s and once for 106 s, and was then refused. In a public room that refusal was wrong as well.

**The cause.** A partial state cannot say that a user is not a member, since the resident may have omitted them. We asked the resident, and used only a yes.
And a join that came as a state event was taken for a member's change of name.

**The fix.** Such a join goes through another server, as any join does under partial state. For any other send, a no from the resident is put to the witnesses. If none of
them objects within a second, the user is refused. Full state would rest on the word of the same servers. A server that will not give a template says no only under a join rule that
lets members join again, and one whose template cites an event that we cannot read objects.

**Tests.** `a_join_that_is_sent_as_a_state_event_does_not_wait_for_full_state`, `through_a_plain_resident_they_do_too_and_a_user_who_had_left_stays_out` and
`a_witness_keeps_a_resident_from_having_a_member_refused`.

**The cost.** A `make_join` to each witness for each such send, which tells them the user's name. A resident that lies can have a true member refused while every witness is silent or slower
than a second. Nothing is stored, so the next attempt asks again. If the resident is silent or a witness objects, the send still waits for full state.
