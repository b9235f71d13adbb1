# A banned server read on under partial state

**How it showed.** A server's last user was banned while our state was partial. We went on giving it what was said.

**The cause.** Partial state cannot show that a server has no other member, so it was presumed to have one.

**The fix.** If all the members that we know of on a server are out, it gets only what anybody could read by joining. [Now it does not get that either](a-removed-server-read-on-in-a-public-room.md).

**The test.** `a_server_whose_last_user_is_banned_under_partial_state_reads_no_more`.

**The cost.** In a room that is not public or whose history is not shared, a server that does have another member gets those messages only by repair, once our state is full.
In a quiet room that took 2 s for a Wade server, and 28 s for a plain one.
