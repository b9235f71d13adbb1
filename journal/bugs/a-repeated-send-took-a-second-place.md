# A send that was repeated took a second place

**Found by** a review.

**How it showed.** Five tries of one message, while the room stood still, took five of the 512 places for waiting sends. So clients that time out and repeat could fill a slow room with a few messages, and others got 429.

**The cause.** A send goes on when its client hangs up, and each request took a place.

**The fix.** A place belongs to the client's transaction, and all its tries share it.

**Test.** `a_message_that_is_repeated_while_it_waits_takes_no_second_place`.

**The cost.** One entry in a map for each waiting send.
