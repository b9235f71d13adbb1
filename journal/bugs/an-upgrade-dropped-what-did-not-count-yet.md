# An upgrade dropped the bans and settings that did not count yet

**Found by** a review.

**How it showed.** A moderator's ban lacked its key or a parent, so the gate kept its target out. An upgrade let them into the new room, for good. So it went with a stricter join rule. The new room had no policy server, and no ACL if we held the latest stripped.

**The cause.** The upgrade copied the bare state, and its list of settings lacked the policy.

**The fix.** It asks the view for the bans that the gate heeds, and for the strictest of each setting. The ACL is the one in force. An ACL that does not count yet is taken only if it allows our server.

**The tests.** `an_upgrade_keeps_a_ban_and_a_closing_that_are_attested` and `an_upgrade_keeps_a_ban_and_a_closing_that_are_pending`. The stripped ACL has none.

**The cost.** A ban that would have proved false is a true one in the new room, until a moderator lifts it.
