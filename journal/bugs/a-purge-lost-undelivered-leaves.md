# A purge lost undelivered leaves

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** A plain peer that was away listed our users for good.

**The cause.** The next start dropped the outbox, and the notes of unheard rejections.

**The fix.** The notes stay. Each leave that a peer has not taken gets one too, and is made again from outside. Keeping the room until all have it would let one dead server prevent the erasure.

**Test.** `a_plain_server_that_was_away_during_a_purge_is_told_of_the_leaves`.
