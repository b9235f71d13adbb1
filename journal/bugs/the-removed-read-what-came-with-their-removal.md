# A removed user or server could read what came in with the removal

**How it showed.** Where history is shared, a server that was banned was given, and even pushed, messages that follow its ban. A kicked user of ours could scroll to them. It took no attacker, and showed in one of the simulator's seeds in twenty.

**The cause.** Shared history was open up to the row at which our current state lost them. That row lies after later messages when a backlog is taken in at once, at the end of a resync, or when a first removal loses in resolution.

**The fix.** The state before the event must agree. If it has them out, and none of their later member events is a join, the event is not for them.
Nor is it for a server whose only join has lost. History without a state is given to a removed server only if the end of a user's stay is both deeper and later.

**The tests.** `what_follows_a_removal_is_not_for_the_removed_though_we_took_it_in_before_we_saw_them_go`, `what_follows_the_loss_of_a_servers_join_is_not_for_that_server` and
`history_without_a_state_is_given_only_redacted_to_a_server_that_had_left`.

**The cost.** A look-up in the state for each event that a former member reads.
