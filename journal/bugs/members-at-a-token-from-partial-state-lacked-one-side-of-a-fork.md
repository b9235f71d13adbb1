# Members at a token from partial state lacked one side of a fork

**Found by** a model testing clients.

**How it showed.** This story failed: During partial state, Dan's join crosses Bob's message. `/members` at the token of a sync that showed both must have Dan.

**The cause.** The state after the log's last event stood in for that of all the heads.

**The fix.** The heads of that time are found in the log and their states resolved, which reads all events from our join to the token.

**The test.** `members_at_a_token_from_partial_state_have_both_sides_of_a_fork`.
