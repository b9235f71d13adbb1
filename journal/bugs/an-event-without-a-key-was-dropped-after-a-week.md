# An event without a key was dropped after a week

**How it showed.** We acknowledged a pushed event whose key could not be had. If the key came more than a week later, the event was gone.

**The cause.** Such events expired, or a full quota would have refused their sender for good.

**The fix.** An event of over a week gives up its place only if its sender has no room for another transaction of them.

**The test.** `a_pushed_join_counts_though_its_key_takes_a_month_to_come`.

**The cost.** A dead server's key is sought for as long as such an event waits. Under a full quota an old event is still dropped, and
comes again only as a missing parent or by repair.
