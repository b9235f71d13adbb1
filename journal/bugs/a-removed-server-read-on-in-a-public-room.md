# A removed server read on in a public room, and by gossip in any

**How it showed.** The simulator was made to demand that shared history closes to a server that has left or been banned. 11 of 500 seeds failed.

**The cause.** Partial state cannot show that a server has no other member, so in a public room one [whose known members were all out](a-banned-server-read-on-under-partial-state.md)
was presumed to have more. In other rooms it was refused, but gossip prepared its events without that test, and a message without a state never met it.
Under full state too, a message that was pending behind a ban went to the server that the ban put out.

**The fix.** Nothing is presumed for a server against which there is evidence. Under partial state each server is looked at by itself, on every way out, and one that seems out is given no
later message, not even redacted. A message without a state is kept from a server if its nearest 32 ancestors remove all the members that we know of there.

**The tests.** `under_partial_state_shared_history_closes_to_a_server_that_seems_out`, `a_server_that_only_seemed_out_is_given_the_message_once_our_state_is_full` and
`a_message_that_is_pending_behind_a_ban_is_not_given_to_the_server_that_this_puts_out`.

**The cost.** A server that does have an omitted member gets those messages from others, or [once our state is full](a-member-that-seemed-out-waited-for-repair.md). One leave is enough for that, if we know of no other member there, and
so is a forged kick. A push under partial state costs a read for each peer, which has not been measured. If a ban's parent is lost, its target's server is never given the messages that wait behind it.

**What is left.** We know nothing against a server whose removal is older than our join, if a list names it. It can [no longer name itself](a-removed-server-listed-itself.md).
Changes of state still go to a server that seems out.

With the stricter check, 3 of 500 seeds now fail. One is that self-named server. In two a kick lost in resolution, so the server was a member again without a new join, and was rightly given what was
said meanwhile. The check cannot tell that from a leak, and so is not in the simulator.
