# A peer's restart lost receipts and presence

**Found by** a model testing clients and connectors.

**How it showed.** A receipt that was made while a peer was down for three seconds never reached it.

**The cause.** Receipts and presence were dropped with the first transaction that failed.

**What failed.** Putting them in the durable queue was tried and undone. A model testing the clients' fixes found that there they held up room keys, lengthened the back-off for messages, gave presence a wrong age, and piled up for dead peers.

**The fix.** A receipt is sent once as before. But each reader's latest is also noted for each peer, in the receipt's own commit, until that peer has taken it.
What is left is sent in transactions of its own, outside the peer's queue and back-off, at least every ten minutes for a week.

Presence is noted in the same way, as a user whom the peer is owed. What it is sent later is that user's presence then, with its true age. A change may overtake that transaction, so the user is owed again if they have changed meanwhile.

**The cost.** A row is written and deleted for each receipt and peer, in rooms of up to a hundred servers. Missed receipts that a peer keeps refusing hold up the others that it has missed.

**The tests.** `the_furthest_receipt_of_each_thread_waits_for_a_peer_that_is_down`, `a_receipt_reaches_a_peer_that_was_being_restarted`, `a_readers_latest_receipt_is_owed_until_it_is_taken`, `a_receipt_that_a_peer_defers_holds_up_no_room_key`
and `a_change_of_presence_waits_for_a_peer_that_is_down`.
