# Old walks through a space crowded out new ones

**Found by** a tester.

**How it showed.** In a space of 1,500 rooms that had been browsed a few times, users who paged at once got 400 for a token that was a moment old.

**The cause.** Each page left a copy of its walk in a cache that favours what has been read. A token is read once, so the spent ones filled it, and new ones got the few percent that were left.

**The fix.** The walks are a queue, and using a token forgets the one before it. The user who holds the most loses their oldest. At first anybody's oldest went, and a tester then had two users in a huge space expire a third's page.

**The test.** `a_new_walk_is_kept_though_old_ones_have_filled_the_memory_for_walks`.

**Cost.** Only a walk's last two tokens work. A page looks through the queue, which has some thousands of entries at most.
