# The sweeps, and what a seed costs

## What ran

All seeds were fresh. *Biased* ones had mostly clock jumps or partitions, and in most people left five times as often.
They failed about four times as often as the usual ones, and mostly for the same reasons.

| build | usual | failed | biased | failed |
|---|---|---|---|---|
| about 92ee450 | 3,410 | 1 | 4,744 | 5 |
| 450b99b | 1,122 | 0 | 1,840 | 0 |
| 79ebd0d | 693 | 0 | 1,261 | 3 |
| drafts between that and the next | 4,669 | 3 | 5,093 | 12 |
| 9d8c6b9 | 3,715 | 1 | 601 | 0 |

| cause | seeds | |
|---|---|---|
| a false head stayed, or a true one was not raised | 12 | mended ([247](247-what-wrong-clocks-still-broke.md)) |
| order across stays | 3 | mended (247) |
| only its bearer could tell an edge | 2 | mended ([242](242-a-witness-may-speak-for-its-own-edge.md)) |
| a gap no longer sought, or an event whose ancestors were lost | 4 | see [300](300-a-told-state-fills-no-gap.md) and [301](301-events-adrift.md) |
| a witness with an old state keeps a stray out | 2 | open |
| a rejected event is not passed on | 1 | open |
| the audit asks a passive server too early | 1 | open |

A change moves every seed, so a failure was matched to its cause by its log, and the fix is held by a test and not by the seed.
The last two fixes to old heads came after the last sweep. A build that passes 100,000 is still to come.

## What a seed costs

I hoped to halve it, and found nothing to cut. Of 32 seeds' CPU time the kernel has 20%, mostly for the baton, `malloc` and `memmove` about 13%, and
curve arithmetic about 6%. No function has more than 7%. There are no passwords to hash. Twelve seeds took 14.6 CPU seconds on a very busy machine, 14.5 with glibc's
allocator tuned, and 8.7 without the silent hour and the audit, which we will not give up.

Chunks were never used, since no room had 256 members. That threshold is now a setting. Of the 200 usual seeds, 126 use chunks, 124 the relay and 45 carriers.
