# The state at the join waited behind states that could not be used

**How it showed.** One newcomer took 140 s and 95 downloads of the whole state to turn full, where the others took 5 s. The parent of its join had come late, because its server had stalled.

**The cause.** Events whose keys are lost can be had only with the state at the join, and only from a witness. Any other first state of such a room is downloaded whole and then found unusable.
The join's parent took turns with 58 other boundary events. The first failure was also held against the resident, so the parent's rare turns went to servers that are no witnesses.

**The fix.** Until the first state is there (`wade-resync/src/fetch/state.rs`):

- The join and its parents get every second turn, however many other events are due.
- An unusable state at another event is not held against its server, and all other events then wait for two minutes in that lane.
- If a server that is no witness gives an unusable state at the join, each witness in its lane is asked once before the next such server.

Other events are not barred for good, nor are other servers. One liar can make a state unusable, and the witnesses may be dead.

**The tests.** `a_late_parent_of_the_join_goes_before_other_events_and_to_the_resident`, `once_a_first_state_is_unusable_the_witnesses_are_asked_for_the_one_at_the_join`
and `other_events_and_servers_still_get_turns_if_no_witness_has_a_usable_state_at_the_join`.

**What the first fix broke.** Each of these could put off the first state for good:

- Both lanes shared the list of witnesses, so each unusable state from a Wade server sent the plain lane back to the first witness, though that was dead (`unusable_states_from_a_wade_server_do_not_keep_us_at_one_plain_witness`).
- They shared the two minutes too, which a lying Wade server renewed each time (`a_lying_wade_server_does_not_keep_plain_ones_from_being_asked_about_other_events`).
- The join and its parent took every turn between them, though their state may follow only from an older one (`other_events_get_turns_while_many_servers_deny_the_state_at_the_join_and_its_parent`).

**The cost.** If the state at the join can be had only from an older one, each liar that is asked for that costs two minutes.
After an unusable answer, silent witnesses are waited for until a [roll call](silent-servers-were-waited-for-one-after-another.md) passes them over.
A late parent still waits for the one request that is under way.
