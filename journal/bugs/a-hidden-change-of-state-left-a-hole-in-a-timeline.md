# A hidden change of state left a hole in a timeline

**Found by** a model testing clients.

**How it showed.** A sync without `state_after` lacked a state event if its filter or history visibility hid the event's successor. Scrolling back from `prev_batch` did not give it either.

**The cause.** Such a client gives the timeline the last word on the state, so the event was left out like a loser of resolution.

**The fix.** If the slot's winner has a later live row, the timeline begins after the event and is `limited`.

**The test.** `a_state_event_whose_successor_is_filtered_out_leaves_no_hole` and `a_state_event_whose_successor_may_not_be_read_leaves_no_hole`.

**The cost.** The client must scroll back for the messages before that event too. To show the event would leave its state wrong, and to show the successor would break the filter.
