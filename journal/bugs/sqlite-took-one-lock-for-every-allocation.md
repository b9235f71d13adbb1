# SQLite took one lock for every allocation

**How it showed.** The engine's tests took ten minutes on 32 cores, most of it in the kernel.

**The cause.** By default SQLite counts the memory that it uses, under one mutex for the whole process. The random tests have a database on each core, and all waited for that mutex.

**The fix.** The count is switched off before the first connection is opened. One random test went from 3.1 s to 0.7 s on 22 busy cores.

**The cost.** None. Nothing read the count, and no limit on SQLite's heap is set.
