# A peer's restart lost receipts and presence

**Found by** a model testing clients and connectors.

**How it showed.** A receipt that was made while a peer was down for three seconds never reached it.

**The cause.** Receipts and presence are dropped with the first transaction that failed.

**Not fixed.** Putting them in the durable queue was tried and undone. A model testing the clients' fixes found that there they held up room keys, lengthened the back-off for messages, gave presence a wrong age, and piled up for dead peers.

**The tests.** `the_furthest_receipt_of_each_thread_waits_for_a_peer_that_is_down`, `a_change_of_presence_waits_for_a_peer_that_is_down`: both are expected to fail. A fix must also pass `a_receipt_that_a_peer_defers_holds_up_no_room_key`.
