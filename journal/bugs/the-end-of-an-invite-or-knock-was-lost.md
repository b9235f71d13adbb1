# The end of an invite or a knock was lost

**How it showed.** A knock that was taken back stayed in the room, and so did an invite that was rejected while its server restarted. An invite that was
withdrawn stayed at home if our last member had left since it came. A knock or rejection during partial state was missing from our own full state.

**The cause.** The servers of a knock were not kept, and a room ID of version 12 names none. A leave was tried once. Only an invite from outside the graph
could be ended from outside. And a resident does not send a server its own events back.

**The fix.** A knock keeps its servers. A leave that fails for a passing reason is noted on disk and tried for a week, for as long as the template cites
the very invite or knock that the user ended, or [a join that we gave up](a-rejection-crossed-a-join.md). Once we are out, an invite or knock from the graph ends as any other does. A knock or leave that a
resident has taken is given to our own room too. If the graph brings it late, it does not replace a later leave that the user has been shown.

**The test.** `a_knock_is_taken_back_through_the_server_that_took_it`, `a_rejection_reaches_the_room_after_its_outage_and_our_crash`,
`a_rejection_that_reaches_the_room_late_does_not_end_a_later_invite`, `an_invite_or_a_knock_ends_though_our_last_member_has_left_since_it_came`,
`a_knock_and_a_rejection_during_partial_state_are_in_our_own_full_state`, `a_rejection_that_the_graph_brings_late_does_not_replace_a_later_one`.

**The cost.** A new table, and a request an hour to a dead inviter's server.
