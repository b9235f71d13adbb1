# A delivery costs what the caches have forgotten

Forty servers, profiled with call graphs. Each also answers a syncing client. The machine was saturated by other work, as it is
by the servers themselves when there are 300. Builds without link-time optimization.

| µs a delivery | at 37.5 a second | at 300 |
|---|---|---|
| in all | 870 | 324 |
| the room's writer, and of that its commit | 195, 57 | 98, 21 |
| the signature | 57 | 43 |
| parsing | 36 | 22 |
| ruma's authorization rules | 30 | 14 |

The same work on the same events costs twice as much when four come in a tick as when thirty do. Each tick finds the processor's caches
emptied by others, and nothing in the profile is large: the largest symbols are `memmove` and `malloc`, waiting for memory. The lab's own
share is about 35 µs, so I left it alone.

These ran side by side with an unchanged build, once each:

| tried | before | after | visible everywhere, p99 | |
|---|---|---|---|---|
| freed memory kept for a second, at 300 a second | 307 | 304 | the same | not in |
| and huge pages | 307 | 354, and 124 MiB for 71 | 1.44 s for 0.47 | not in |
| one async thread, at 37.5 | 957 | 984 | the same | not in |
| frames at most ten times a second, at 37.5 | 957 | 1,016 | 0.56 s for 0.39 | not in |
| a tick of 200 ms, at 37.5 | 957 | 738 | 0.58 s for 0.39 | only under strain |
| the savings below, at 300 | 305 | 285 | the same | in |

- Every event that left the server cost a query for its redactions. A sieve of 64 KiB now answers for nearly all.
- A sender's messages on the same auth events are judged by those once. The check against the state before each remains.
- An event is shared and not copied, and a sync takes members from the cache.

I had expected the allocator and the wake-ups to be where the time went, and neither was. Only the size of a batch matters much, and it is
paid for in latency. So the tick is now twelve times what the last one's work took, between 100 and 200 ms. A server that has
CPU to spare never leaves 100.

## A burst went a hop a second

When the thirty that `relays-killed` kills came back, their users' thousand waiting messages came at once. More than 200 rows in one commit counted as
a backlog ([143](143-a-backlog-after-a-partition.md)), so a neighbour was sent heads, waited a second and pulled, and then had a backlog of its own.
Now only what came by no stream counts towards the 200. That run had two newcomers read nothing for 3.1 and 3.3 s, and the next two kept all promises.
Neither was a true repeat, since who is killed depends on the run, and a return still has messages take seconds ([262](262-three-hundred-a-second.md)).

The killing itself cost nothing: 99% of deliveries took under 0.44 s, before it and after.

## The lab fell behind

The first run at 300 a second seemed to settle in two seconds. In truth the lab had sent 7,968 of its 12,000 acts, the last of them 14 s late.
It waited for a timer before each act, even an overdue one, and on a full machine each wait took a turn of the scheduler. It no longer does, and
servers now have a lower priority than the lab and its relays.
