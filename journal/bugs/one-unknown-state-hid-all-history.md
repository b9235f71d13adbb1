# One unknown state hid all the history after it

**How it showed.** In a room whose history visibility had varied, one old event was out of reach, and a member's scroll got none of the 400 messages after it.

**The cause.** Every descendant waited for the state at the one place where the states broke off. A peer that had joined two events later knew the state there, and was never asked.

**The fix.** After a denial the first state that the peer knows is sought by halves, among the ancestors of the event that is next.

**The tests.** `history_is_shown_though_nobody_knows_the_state_at_its_beginning` and `where_a_peers_states_begin_is_found_in_a_few_requests`.

**The cost.** About a dozen more requests for a page that a peer knows only in part.
