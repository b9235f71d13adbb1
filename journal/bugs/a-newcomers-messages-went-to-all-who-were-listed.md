# A newcomer's messages go to every server that is listed

**Found by** the simulator (seed 4006523), and a model reviewing the stated limits.

**How it shows.** In a room that is not open, our users' messages go to a server whose only join has lost, or whose leave the resident has hidden.

**The cause.** They go by the state that we signed them on, which until the witnesses are heard is one peer's word.

**Tried, in 4c4bf539.** Until then such a room gave messages only to the resident. To give them to every witness is not enough, since the one whose leave is hidden may have a moderator.
The witnesses were asked at once when our user spoke, and afterwards the outbox was gone through again for every member.

**Why it was undone.** It could lose messages, which is worse than this leak.

- If our user spoke and left under partial state, [only the resident was ever given the message](only-the-resident-hears-one-who-leaves-at-once.md).
- In `wild-short`, whose room is by invitation and has a dead witness, three newcomers were heard by a third server after 12 to 15 s, against the promised 3.
- A model testing the fix measured about 1 s in small rooms. With a long history and a dead moderator it measured 30 s for a Synapse, and 120 s for anybody once the resident was dead too.
- The plot of seed 68 missed the 10 s of a return in 3 of 20 schedules, against none before. Both tests of a second join through Synapse failed.

**What stays.** It showed two races, which are fixed. Delivery kept an event's state for a second, and so could judge by one that a witness had just corrected.
And a transaction that was under way undid a going back (`what_was_withheld_from_a_transaction_that_is_still_under_way_is_sent_after_it`).

**Fixed in part.** A Wade witness is asked for its list of servers just after the join. A listed server that it leaves out is given nothing while our state is partial, and [is still owed it](../what-was-withheld-is-still-owed.md) if full state has it.
So the others are heard at once, and nothing is lost (`a_server_that_a_witness_does_not_list_is_sent_our_messages_only_if_full_state_has_it`). A witness that lies can delay our messages until the resync ends, but not to the resident.

It does not cover a message that is sent before that list has come, a room without a Wade witness, or a join that loses afterwards. To ask again and again would cost each newcomer of a storm 53 kB for each witness and time.

**The test.** `a_server_whose_leave_the_resident_lacks_is_not_given_our_users_messages` is expected to fail.
