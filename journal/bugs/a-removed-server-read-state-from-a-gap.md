# A removed server read a change of state that we had from a gap

**How it showed.** In a review. A room was closed, and its topic then changed in a gap of ours. A banned server, or any outsider, joined on old parents, and was given that topic in `/state` and by `/event`.

**The cause.** A server that is out [gets later state only redacted](a-removed-server-read-later-state.md), and what is later went by an event's row. One that comes with the state across a gap has no row, and all such were taken for old auth events.

**The fix.** Such an event is given in full only if it seems older than our join, the server's exit or the closing of the public room, or if the room is public now. Any other is given redacted, which will do for an auth event.
The exit must be one that we had when the server dropped out. Otherwise an outsider could join on old parents, and leave with any depth and time.

**The tests.** `a_change_in_a_gap_is_given_in_full_if_it_is_from_before_the_closing_and_otherwise_not_at_all` and `a_leave_that_claims_to_be_later_earns_no_change_from_a_gap`.

**The cost.** In a room that is not public, a removed server gets such a change redacted if it crossed the removal, or if its sender's clock was ahead. So it does if its exit came from a gap, and has got a row since.

**What is left.** A change from before our join that has no row is still given in full. A server can earn that only if we have backfilled the closing, and not the change that followed it.
