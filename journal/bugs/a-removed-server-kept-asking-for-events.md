# A removed server kept asking for events

**Found by** a model reading the simulator's runs.

**How it showed.** A server that was removed from a room while it lacked events asked the members for them several times a second, for minutes, though all refused.

**The cause.** Each missing event has its own search with its own pauses, so the rate grew with their number.

**The fix.** While none of our users is in the room, a refusal has all searches share the pace of one, until an event is found (`fetch/missing_events.rs`).
Each still has its first few attempts, since peers do serve what shows why we are out.

**The test.** `a_removed_server_that_all_refuse_soon_asks_seldom_until_it_is_back`.

**What is left.** A server that is in the room still asks for each lost parent every two minutes, since its only copy may be on a server that comes back. Requests for states keep their own pauses.
