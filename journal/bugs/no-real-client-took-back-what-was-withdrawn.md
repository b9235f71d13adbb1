# No real client took back what was withdrawn

**How it showed.** matrix-js-sdk went on showing a banned user's message and topic after full state had rejected them. A slot that resolution emptied stayed filled too.

**The cause.** Both were said only in our own field, which no client reads.

**The fix.** Both kinds of sync, and bridges, also get made-up events (ruling 6): a redaction of each withdrawn event, and an empty event or a leave for each emptied slot.
They are flagged in `unsigned`, and their IDs differ from one answer to the next, so none is repeated. A receipt for such a redaction counts for the event before it.

A redaction cannot be undone. So an event is spared if it is back already, or counts in the state. One that comes back later makes the sync `limited`. So does a withdrawn
redaction, whose target is also sent again if it is in the state. We do not wait for full state to redact: an event that is hidden is not withdrawn a second time when that agrees.

**The tests.** `what_a_banned_user_slipped_into_a_partial_state_is_withdrawn`, `under_partial_state_it_is_sent_events_at_once_and_is_later_told_what_is_withdrawn`, and with matrix-js-sdk
the story `a_real_client_stops_showing_what_was_withdrawn`. The followers of the end-to-end tests and of the simulator now take their state from standard fields alone.

**The cost.** A timeline can have up to 1,000 redactions beyond its limit. For any more it is `limited`. A bridge that has passed a redaction on cannot take it back.
