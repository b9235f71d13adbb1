# A ban whose parent we missed never counted

**How it showed.** A server's last user was banned or kicked while it was down. Synapse later sent only the ban. The user stayed joined
at home, and their messages reached nobody. So did a user whose join had crossed their ban in a room of plain servers.

**The cause.** The ban waited for its parent, or for the state before it, and Synapse gives neither to a server without a member. A
403 was only a failure, to be tried again.

**The fix.** When we are refused the state before a kick or ban of one of our users, it is judged by our own state, [less its target's later changes](a-kicked-users-later-topic-outlasted-the-kick.md). That gives its
sender no more than citing our heads would.

We may never be sent the ban at all. So when a peer answers a comparison of heads with 403, though it takes our transactions, our join
is in doubt again. The watch that follows every join then asks the room's servers, and the users leave if a witness denies it and
nobody confirms it for `rejoin_after_s`. A server that refuses our transactions too has only shut us out, and says nothing of the room.

**The tests.** `a_ban_or_a_kick_counts_though_we_are_refused_its_parent_and_the_state_before_it`, and against real Synapse
`a_ban_or_a_kick_whose_parent_synapse_never_gives_us_counts` and `a_user_whom_synapse_has_banned_without_telling_us_leaves`.

**The cost.** The ban counts only once the search for its parent has failed, which takes about a minute. A witness that denies
our join can make our users leave [if it could have kicked them](a-server-without-power-made-our-user-leave.md), and if no other server that we ask can be reached for four minutes.
