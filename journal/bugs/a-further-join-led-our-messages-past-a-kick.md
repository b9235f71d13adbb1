# A further join led our messages past a kick

**How it showed.** In the simulator a newcomer's message went to a server that had been kicked, where history was for those invited.

**The cause.** A second user had joined under partial state. That join followed the kick, which we had fetched, and which waited for the key of the join that it ended. So that the user need not wait,
our present state stood in for the one before their join. Our next message cited it, and so followed the kick with a state that lacked it.

**The fix.** Our state does not stand in while one of the join's 64 nearest ancestors is a pending leave or ban of another server's user. A public room with shared history is exempt, since that server could join again,
unless another of those pending ancestors sets the join rules or the history visibility.

**The tests.** `a_further_join_does_not_lead_our_messages_past_a_kick_that_waits`, `a_further_join_does_not_lead_our_messages_past_a_closing_that_waits_behind_a_kick`.

**The cost.** Such a join waits for that event, and fails with 503 if it takes over 30 s (`a_further_join_does_not_wait_for_another_servers_pending_kick`). That happens through the first user's resident or a server that they named, which are [not offered our own heads](a-second-users-join-waited-for-its-ancestors.md).
If the event gets no further, a peer is asked for the state after it: once the search for its key has failed, or else after about two minutes.

**What is left.** A kick that we have not fetched yet [closes nothing](../giving-on-a-guess.md#what-no-rule-mends). A pending ACL does not end a public room's exemption (`a_further_join_does_not_lead_our_messages_past_an_acl_that_waits`).

**What was not built.** To count the join, and withhold our messages from that server until the state is full. A partial state does not say whether it has other members, so one user's leave would cut them all off for minutes.
