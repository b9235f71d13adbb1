# What was shown before an absence was never judged

**How it showed.** A message was shown early, or a forgery accepted under partial state. Then our last user left. After a return it stayed in `/messages` for good, though every other server rejects it.

**The cause.** The return made the waiting message history, and no history leads to a rejected event. The forgery was only estimated, by a depth that its sender chose.

**The fix.** Backfill is told of the message itself, and judges it by the state before it. And the states that a participation only assumed are asked for whenever they
cannot be worked out, and not only where history visibility varies.

**The tests.** `a_message_that_was_shown_early_is_withdrawn_only_if_it_is_rejected`, `a_forgery_that_partial_state_had_accepted_is_withdrawn` and
`an_accepted_forgery_is_withdrawn_if_a_lie_about_its_parents_state_is_corrected`, which an earlier fix had made to pass.

**The cost.** After a participation that ended under partial state, the state at its join and at each of its boundary events is fetched.
