# A banned server was a witness

**How it showed.** An old link named a server that had since been banned. It listed a join for a second user in the state at our join, and
read the private room.

**The cause.** Every server in `via` was a witness, whose additions are taken unchecked.

**The fix.** Apart from the resident, a server is a witness only while it is in the room. See [the
decision](../what-a-peers-state-may-change.md).

**The test.** `a_banned_server_that_a_link_names_cannot_list_itself_back_in`.

**The cost.** A named server that has left no longer gives keys.

**Under partial state too.** In a public room any named server then counted as being in the room. Now the resident must have listed it, or it must have
joined since. One that the resident hides is still heard on the state, and becomes a witness once its member's join has passed.
Test: `a_server_that_only_a_link_names_is_no_witness_under_partial_state`.
