# A cited join behind a gap flagged nothing

**Found by** two tests of the engine, once they [demanded the true state or a flag](../weaker-tests.md) again.

**How it showed.** A newcomer's own server pushed us its join, whose parent was lost. The founder built on that join. Our state lacked the member, and had no flag.

**The cause.** A waiting change flags the state only if a member wrote it or gave it to us, so that no stranger can raise the flag. Here a stranger had given it first, so the member that cited it never had to.

**The fix.** It also flags once a member has given us a waiting child of it, in either order.

**The tests.** `two_servers_agree_on_a_join_that_cites_power_levels_whose_parent_is_lost` and `the_state_is_the_rooms_own_while_gaps_are_open`.

**The cost.** One look-up in memory for each parent of an event that waits.

**What is left.** If further events of strangers lie between the join and the member's event, and those were pushed too, nothing flags.
