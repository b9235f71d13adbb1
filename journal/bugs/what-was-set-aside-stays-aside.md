# What was set aside stayed aside when it should have counted

**How it showed.** In the simulator, four ways. A join crossed a ban that later lost (seed 881001036). A server's own joins lost to a join rule that was then changed back (881009466).
A kick lost to a branch from below a newcomer's join, which only the kicked server had merged (881004913). And a plain server that joined later never got a topic that was set aside (881003789).

**The cause.** A tip [from outside](../which-heads-count.md) came back only if its server was in the room, or it followed a head. Repair took a witness's head for known if we had set it aside.
And a later comer was pushed only pending and rejected tips.

**The fix.** A tip that the state allows also counts if it is our own, or if its sender came in by the present join rule and from their present membership. What was planted in a
closed room cites an older rule, and still stays aside. Repair looks through a witness's head that we have set aside (`view/heads/non_members.rs`). Such tips go to later comers as rejected ones do.

**Tests.** `a_join_that_crossed_a_ban_counts_if_the_ban_is_undone`, `our_own_join_that_lost_to_a_closing_counts_once_a_member_merges_it_into_the_opened_room`,
`a_witness_that_counts_what_we_set_aside_leads_us_to_the_branch_that_undoes_a_kick`, `what_is_set_aside_reaches_a_plain_server_that_joins_later`.

**The cost.** In a small room a plain newcomer may ask for the state before each such tip.
