# Many member events hid a message

**Found by** a model that read the bounds.

**How it showed.** A message stayed hidden if our state lacked over 32 of its sender's member events. So did one whose sender had been let in since, and had then changed their name 32 times.

**The cause.** Both rules followed a line of member events for 32 steps, and took the rest for a removal.

**The fix.** Both follow the whole line. The test for soft failure remembers what it has tried in vain against the current state, so a banned user cannot have a long line followed for each of their events.
The review of hidden messages reads each member event once, and reads no message while its sender is removed.

**The tests.** `a_message_is_shown_however_many_member_events_of_its_sender_our_state_lacks` and `a_message_is_shown_however_often_its_sender_changes_his_name_while_we_are_out`.
`no_number_of_changes_of_name_brings_out_a_message_that_evaded_a_kick` guards the other side.

**The cost.** Both take time in proportion to the line.

**What is left.** A user who has knocked and withdrawn 32 times in a row still counts as removed.
