# A restart showed online users as offline

**Found by** a model testing clients and connectors.

**How it showed.** Other servers' users were offline for up to 25 minutes after our restart. Those of ours who did not come back stayed online elsewhere.

**The cause.** The start made everybody offline, and told no peer.

**The fix.** Each user's state is saved, and keeps its lifetime. One of ours who has not synced by the first check goes offline then, which peers are told. That costs up to a commit for each change and each EDU of presence.

**The tests.** `another_servers_user_stays_online_through_our_restart`, `a_peer_is_told_of_a_user_who_does_not_come_back_after_our_restart`.
