# An outsider writes itself in by a false digest

**How it showed.** A server that named a false digest was asked for the state at our join. It added its own join to a closed room, or a ban
by a moderator who had been banned.

**The cause.** Anybody could be asked. And its additions had only to win a resolution, which in room version 12 ignores all that both states
have.

**The fix.** No server outside the room is asked. A stranger's additions must pass the authorization rules, against that state and against
the present one. See [the decision](../what-a-peers-state-may-change.md).

**The test.** `a_false_digest_does_not_get_an_outsider_asked_for_the_state` and
`a_stranger_adds_nothing_to_the_state_at_our_join_that_the_present_state_forbids`.

**The cost.** In a closed room, a server that the resident left out is heard only if it is named or can show an invite that still passes.
