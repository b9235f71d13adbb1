# A peer's restart lost receipts and presence

**Found by** a model testing clients and connectors.

**How it showed.** A receipt that was made while a peer was down for three seconds never reached it.

**The cause.** Receipts and presence were dropped with the first transaction that failed.

**The fix.** They wait in the durable queue, where each replaces the last for its user, room and thread. That costs a row for each of up to 100 servers in a room, and a commit when a peer has taken them.

**The tests.** `the_furthest_receipt_of_each_thread_waits_for_a_peer_that_is_down`, `a_change_of_presence_waits_for_a_peer_that_is_down`.
