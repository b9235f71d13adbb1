# What a pushed event costs, and where a server's memory goes

## The problem

A founder in `lone-join` spent 1.9 ms on each pushed event, where two signatures, a TLS record and a share of a commit come to about 0.1 ms. A newcomer pays the same
while it loads its state. Of a newcomer's 315 MiB, 90 were unexplained.

## Method

Several founders took the same 300 events a second from 2,400 plain stand-ins in one run, each with another build or setting, and `perf stat` counted from the 20th second to the 40th.
So they shared the machine's moods: two equal builds differed by 3 to 7%, and equal runs one after the other by a quarter. The machine was busy, and the builds had no link-time optimization.
Each founder had a client syncing, and was still greeting its peers and fetching their keys, which is about a seventh of these figures.

In `lone-join` itself the founders also speak, and a fifth of the 1.9 ms is their own 800 transactions a second.

## What one event took

| | at `74815e76` | after the first four changes below |
|---|---|---|
| CPU, µs | 1,762 | 1,407 |
| context switches | 6.9 | 5.8 |
| system calls | 38 | 33 |
| private memory, MiB | 167 | 151 |

Of the 38 calls, 8 lock and unlock SQLite's log for some four reads, 8 read and write its pages, and 4 wake threads. There was one `fsync` for five events.

| share of the CPU, before | % |
|---|---|
| the room's writer, without its commit | 19 |
| of that, finding and reading the member event of a speaker who is in no cache | 6 |
| HTTP, TLS and sockets | 21 |
| new connections for keys and greetings | 14 |
| both signatures | 9 |
| the client's syncs | 7 |
| commits | 5 |
| sleeping and waking the async threads | 6 |

The allocator is 12%, spread over all of those, and nearly all of it misses the cache. **No part is large.** Each event runs through a lot of code once, with cold caches.

## What each change gained

| | CPU | memory | |
|---|---|---|---|
| A batch stays open for up to 100 ms while transactions keep coming | −13% | −5 MiB | In. That was measured with a fixed 100 ms. |
| A request runs in its connection's task, with smaller futures and cheaper layers | −8% with the next two | | In. A task for each request woke another thread twice. |
| A connection gives up its buffers with its answer | | up to −7 MiB | In. It did so 2 s later, in a wake-up of its own. The figure is what those buffers held on a newcomer. |
| Blocking work goes to the thread that worked last | | −10 to −20 MiB | In. With the others ending after a second, 19 threads become 10. |
| Threads keep no full pages of the allocator | none | −30 MiB on a newcomer | In. |
| A message is judged from its sender's entry in the state | not measured | | In. The reads that it spares were 6 to 8% of the profiles, and a client's sync makes some of them later. Debug builds also run the full check. |
| One async thread on two cores | −7 to −9% | −3 to −11 MiB | Not in. It saves wake-ups, which a server that is short of CPU does not have, and it would leave one core for all connections. |
| Three blocking threads in all | none | −19 MiB | Not in. A few long jobs would hold up every writer. |
| Freed memory kept for 5 ms to 1 s | −2% at best | +10 to +35 MiB | Not in. It halves the page faults, and saves no time. |
| The whole process wakes only every 3, 10 or 25 ms | −4, −14, −26% | | Not in. Every step of every request would wait. It shows how little warm caches can give. |

**The longer batch is a trade.** In a room with over about 100 pushed transactions a second, a plain server's message is shown 35 ms later on average. Its sender is answered as much later,
and so puts more into its next transaction. Our own users' events, gossip and the resync end a batch at once, as before.

## The 90 MiB were the allocator's

mimalloc's own sampler (`MIMALLOC_PROFILE`) found 101 to 110 MiB in use on a newcomer whose allocator held 216. The rest was freed memory in pages that belonged to one of twenty threads.
Tokio wakes the thread that has been idle longest, so all twelve blocking threads took turns, and none ever ended.

| in use on a newcomer with full state | MiB |
|---|---|
| 2,500 incoming connections: TLS's buffer 14, sessions and tasks 12 | 26 |
| cached events | 19 |
| cached state nodes, and the caches' own tables | 22 |
| the index of event IDs | 7 |
| tickets for resuming TLS | 6 |
| keys and their tables | 7 |

Four newcomers in one run, each with its own setting, had 242 MiB of private memory as they were, 204 without kept pages, and in a second run 206 with five blocking threads and 181 with both.

## Among peers that stall, waiting was quadratic

Every newcomer of `storm-among-the-slow` took 600 to 740 MiB, and I suspected stalled connections. But memory rose only once the state was full. One newcomer among the same faults did the same, and the sampler found the cause.

A stalled peer's events cannot be stored for want of its key, and in a wide graph they form long runs. Under full state each event behind such a run walks back through all of it, and waits for every event on the way.
That was about 1.5 million pairs, each with two copies of an ID: 281 of the 462 MiB in use. No quota counts them.

The pairs now share their IDs, so one takes about 30 bytes in place of 190. Nothing else changes, not even the order in which events are looked at.

| one run each | the pairs, MiB | private memory at the peak, MiB |
|---|---|---|
| before | 281 | 643 |
| after | 22 | 363 |

The second newcomer was a debug build, which had full state only after the faults had ended, and about half as many pairs. So by estimate a fast one would take about 400 MiB.

**The pairs are still quadratic, and so is the walk,** which is made again whenever any of those ancestors gets further. The first newcomer was still behind two minutes after the load, and whether that was why is not traced.
An event should wait only for its own parents, and each that cannot be stored should keep what lies behind it. That changes when events are woken and which are sought, and was not tried.

## A caller for our key

Each costs about 300 µs: 110 for the key exchange and the signature, 70 for three writes to its socket, 30 in rustls and 35 in HTTP. The document is signed once, and not for each.
Sending the ticket together with the answer would save one of the writes, and needs a wrapper under TLS. It was not built. Only fewer or weaker handshakes would save much.

## A quiet room

Forty servers at 22 messages a second took about 3,600 µs a delivery, half of them on each build. The builds were not measured apart.
Each event has a transaction, a commit, a sync and a frame to each neighbour to itself. Only waiting would share those, and a quiet room's message should not wait. Nothing was changed.

## What stands in the way

A pushed event still costs over ten times its floor, and I found no step that is more than a twentieth of it. What is left to try, by estimate:

- Know a gossiped copy by its packed bytes, and unpack only the first: 2% of a delivery by gossip.
- Verify a batch's signatures together, in the vector lanes: 4%.
- Keep one read transaction open between commits: 1.5%.
- Fetch a peer's key over the connection that greets it: 4%, in the first minutes only.
- rustls keeps 6 KiB for each idle connection. Only its unbuffered interface can give that up.
