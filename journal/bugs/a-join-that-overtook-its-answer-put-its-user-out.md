# A join that overtook its answer put its user out

**How it showed.** In the simulator a forged ban put a user out under partial state, and she asked to join again. That failed through every resident. When full state
undid the ban, her server signed a leave for her.

**The cause.** Gossip brought her join before the resident's answer did. It could not begin a new participation, since it was in the log already. That was blamed on the resident, so the
join was [given up](a-refused-join-put-its-user-in-later.md), and she counted as having left.

**The fix.** Under partial state a join that is in the graph already belongs to the present participation. If it does not count yet, the user is refused for now, and nothing is given up.

**The test.** `a_return_after_a_false_ban_is_taken_though_a_peer_has_brought_it_before_the_answer`.

**The cost.** None. She is still out until the state is full.

**The same after a lie.** A false state had us reject a user's join, and then each further one that he tried. Those were given up, so he was made to leave when a witness corrected the state.
A join that is given up now counts as a leave only if the state has some member event of the user's. The test is
`a_user_who_fails_to_join_again_while_a_lie_has_him_out_is_back_once_it_is_corrected`. The cost is that a resident can later bring out that join, of a user who had joined before and never left.
