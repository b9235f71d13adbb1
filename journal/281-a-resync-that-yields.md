# A resync that yields

A resync had the same claim on the processors as a join. Its checking, and a teller's packing, now run on threads of their own, ten steps nicer.
They cannot share the usual pool, since a thread may not raise its priority again.

**Why not the lowest priority.** At 19 a thread gets 1.5% of a busy core, so beside a neighbour that never rests 20 s of checking would take over
ten minutes. At 10 it gets a tenth. The lab limits a server by affinity and keeps all in one session, so niceness counts between servers too.

**A tenth is not enough either.** It is a tenth of one thread's share, among a dozen. On eight machines that were 95% busy the low threads got 2% of
what a newcomer used, and one gathered 0.7 chunks a second. Meanwhile its log grew, one review of 86,000 rows took five minutes, and others fell so far behind
that they turned events away. After 457 s two of fifty had full state. So work that has gone on for a minute stops yielding. That run has not been repeated.

**What stays at full priority** is the room's writer, since everything waits for it. It holds only what has been checked, so it slows down with the
checking. The review runs there too, in slices, and a survey is a handshake every 40 ms.

**I inverted a priority at once.** A read borrows the writer's connection when that is free, for its cache. So a teller's packing could be
kept waiting with it, and every commit behind that. With that build, residents late in a storm took 2 s to offer a join and 2 s to take it. I found the cause
by reading, and other things changed before the next run, in which no join took over 2.7 s. Such threads now keep to the readers. They still take the short
locks of caches and of the key ring.

**Chunks wait a second** in a large room, since in that second everybody comes for the newcomer's key. And each join is booked as a megabyte of the
resident's allowance for whole states, up to a second ahead. Neither was measured alone.

The gain is smaller than I expected. In a storm the low threads were 12 to 21% of a newcomer's profile. Most of it is live traffic and handshakes.
