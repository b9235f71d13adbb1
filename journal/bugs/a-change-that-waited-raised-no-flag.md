# A change that waited raised no flag

**Found by** a review and testers.

**How it showed.** A server that lacked a witness's heads, or held a ban whose parent was slow or lost, listed the banned user as joined, unflagged. So did one that held a winning branch from before its join. A restart dropped the flag for a moment, its start woke no sync, and `/context` never had it. The log said "caught up" 15 s early.

**Cause.** The flag was a list of doubts that the engine happened to have in memory, apart from the state that it described.

**Fix.** The room [keeps what it has not applied](../being-behind.md). The flag is saved, and each change of it makes a mark.

**Test.** `a_known_backlog_stays_flagged_after_a_restart_at_which_no_peer_answers`, `a_members_change_that_waits_for_its_parent_is_flagged_and_a_quiet_rooms_client_is_told`, `a_change_from_before_our_join_that_nothing_cites_is_flagged_until_it_counts`, `a_send_does_not_wait_for_a_backlog_in_which_nothing_is_ours`.

**Cost.** A commit for each rise and fall. A member can keep a room flagged with an invented parent, until it is banned.
