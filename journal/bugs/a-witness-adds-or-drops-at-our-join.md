# A witness adds to the state at our join, or has a dead server's events dropped (open)

**Found by** a model reading what a witness's word can do.

**How it showed.** A witness adds a join on old parents to a room that has been closed. Or it leaves out a dead server's topic, and denies having the key.

**The cause.** What a witness adds need only pass its own auth events. What only the resident can prove falls if a witness lacks it.

**What failed.** We tried taking only those additions that our own state allows. The join stayed out, but `whichever_of_resident_and_witness_omits_or_is_stale_the_room_ends_right` failed.
We tried keeping whatever the resident's key verifies, which also lets a resident forge it. The topic's test had not finished when we stopped it after 50 s, so that attempt settles nothing. Both are undone.

**The tests.** `a_witness_cannot_add_a_join_under_older_rules_to_the_state_at_our_join` and `a_dead_servers_topic_stays_though_a_witness_leaves_it_out` are expected to fail.
