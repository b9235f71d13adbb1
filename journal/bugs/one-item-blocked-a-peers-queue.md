# One event or EDU blocked all that a peer was owed

**How it showed.** Synapse answers 500 to a transaction with a key request whose `requesting_device_id` is a list. After one user had
sent one, nobody's room keys reached that server again. A filter that answered 403 to one message stopped all later events and EDUs.

**The cause.** A failed transaction was repeated unchanged, ahead of all else. Only three kinds of refusal counted as being about the
body, and what was refused so was dropped.

**The fix.** The status no longer decides, since a proxy may answer anything, hang up or hang.

- After two failures, a room's events are sent apart from other rooms', and take turns with those and with EDUs.
- Each such attempt begins with an empty transaction. If that fails, the peer is down.
- If it is taken and the other is not, the next is half as large. What fails alone, twice, is put aside on disk with a warning.
- What was put aside is tried again by itself, after 10 s and then ever more rarely, down to once an hour. Nothing is dropped.
- A peer that says that it is busy is believed for two minutes, so what it is owed stays in order. Other rooms go on meanwhile.
- The EDUs of a user who has one put aside wait for the other users', since there may be thousands more like it.
- Repair halves a page in the same way, and begins its next visit with what the peer failed on.

**The tests.** `events_that_a_peer_fails_on_hold_up_nothing_and_are_kept_until_it_takes_them`, its like for EDUs,
`a_room_that_a_peer_is_too_busy_for_holds_up_no_other_and_stays_in_order`, and against real Synapse
`a_key_request_that_synapse_fails_on_keeps_no_other_message_from_it`.

**The cost.** A new table and a new column. One more round trip for each room after an outage. What is put aside arrives after what
followed it. The specification would have a failed transaction repeated before any other is sent, and we no longer keep to that.
