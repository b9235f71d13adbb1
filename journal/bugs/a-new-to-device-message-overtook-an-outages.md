# A new to-device message overtook those of an outage

**Found by** a model reading the list of known issues (K93).

**How it showed.** A peer took empty transactions and failed on all others. When it was well again, it got message 4 at once, and 1 to 3 later.

**The cause.** What was put aside had its own schedule, and was tried the least often refused first.

**The fix.** Before any EDU, its sender's earlier ones that were put aside are offered in order, until two have failed. That costs up to two requests for each transaction, for as long as a sender has such EDUs.
A message that the peer refuses while it takes later ones [is still overtaken](../edu-queue.md#what-cannot-be-kept), and so is one if the peer recovers between those two requests.

**The test.** `messages_stay_in_order_after_a_peer_has_failed_on_all_of_them`. `an_edu_that_is_put_aside_is_overtaken_by_its_senders_next` tests the limit that is left.
