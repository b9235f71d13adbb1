# Joins waited for locks and timeouts

**How it showed.** With a healthy resident in reach, a join waited 10 to 30 s: behind another join that named a silent server, for a resident that stopped in
mid-answer, or for its own ancestors if it was a second user's. A refusal to authorize waited for a silent server. And if a plain resident stopped before
it had told the room, nothing was read for 30 s.

**The cause.** Each room had one lock for whole handshakes. An answer that had begun was waited for alone. A second user's join was an event like any other,
and never a head if it was shallower than the first. Only a 403 started the deadline for a refusal. Only a Wade resident's silence was noticed.

**The fix.**

- A join waits 0.7 s for the room's earlier ones, and then goes on beside them. Only a user's repeat with no new server waits to the end.
  One that is then overtaken is made again: it may be an ancestor of the other, and as a head it hid its own parents from backfill.
- Other residents are held back while an answer flows at 250 kbit/s or more, and no longer.
- A second user's join that does not count after 0.7 s is added on the current state, and a peer is asked for the true one. One that has lost is refused at once.
  That takes [a server that the first user named](another-users-resident-silenced-us.md).
- `M_UNABLE_TO_AUTHORISE_JOIN` and `M_UNABLE_TO_GRANT_JOIN` start the deadline too.
- A plain resident is asked for its keys four times in the first 15 s, which is the one request that it always expects. If it fails, we push our join.

**The test.** Those in `waiting::joins`, such as `a_join_does_not_wait_for_an_earlier_one_through_a_silent_server`, and
`a_join_that_the_one_with_which_we_came_in_has_overtaken_is_no_head`.

**The cost.** Such a second join costs one more state from a peer. Many users who join at once no longer queue, and may meet the resident's rate limit. A server that
could authorize a join, but needs over 2 s where another has said that it cannot, is not waited for.
