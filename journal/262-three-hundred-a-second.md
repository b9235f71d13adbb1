# Three hundred servers at 300 a second

**`full-rate-300` has not held.** It was started three times and stopped each time within three minutes, with no verdict. Twice that was on 32 cores, of
which other work left the servers about 22, and the usual message was soon over half a minute late. Once it was on three machines of 8. At about 250 µs, 90,000 deliveries a second
want 23 cores and the lab 3 more. The cold start adds 90,000 handshakes, and at this rate nearly everybody speaks in the first seconds.

## Behind, and so further behind

In the first of those runs a quarter of all CPU went to tracing what a peer had missed, and a twentieth to the signatures of relayed events. A server that was a few seconds behind
lacked every head that it heard of, and the parents of everything that it was pushed. So it pulled and walked for events that were waiting in its own streams, from peers
that were as busy as it was. A stream that had waited a second for a key parked the event, which made all that followed pending too.

A room is now *strained* for 3 s after a tick that was slow and placed a dozen events, or when a stream waits for a key while all owners are late. Meanwhile no parent is
asked for, and no page pulled, for 60 and 30 s at most. A real hole stops the placing, and so ends the strain. A stream also waits up to 5 s for a late key.

Two hundred servers at 300 a second from a cold start, one run of 50 s each:

| median time to a client, for messages sent after | 2 s | 12 s | 35 s |
|---|---|---|---|
| before | 2.0 s | 2.9 s | 8.8 s |
| with the strain | 2.0 s | 0.47 s | 0.47 s |

It did not save the 300. Once lag outlasts those limits the pulling is back, at 23%. And lag widens the graph, so that changes of state meet: merges were 18%.
A room whose servers all lack the CPU for it still gets dearer as it falls behind.

## What did reach a verdict

Single runs, on seed 1, without link-time optimization, on a machine that other work kept full. All kept all five promises.

| | `peak-300`, with only [260](260-a-room-that-starts-cold.md)'s first changes | `relays-killed` | `full-rate-300` with 200 founders | goal |
|---|---|---|---|---|
| copies owed | 3.6 million | 3.6 million | 18.6 million | |
| the slowest of ten joins spoke after | 1.64 s | 1.65 s | 1.59 s | |
| visible everywhere, median and p99 | 0.52 and **12.2 s** | 0.93 and **7.2 s** | 0.91 and **26.7 s** | 1 s, or 3 |
| send, p99 | **1.1 s** | **50 s**, with those to dead servers | **1.5 s** | 50 ms |
| CPU for a delivery | 897 µs | 776 µs | **287 µs** | 150 µs |
| the busiest uplink | 9.5 Mbit/s | 7.8 | 23 | 50 |
| a founder's memory, median and worst | 85 and 112 MiB | 80 and 104 | 113 and 155 | 96 |

The tails of `relays-killed` are the cold start and the return of the killed. Between those, 99% of deliveries took under 0.6 s. In that run no join met both residents dead,
as three did in the one that broke `join` ([261](261-what-a-delivery-costs.md)).

With 200 founders, 99% took at most 1.02 s from the 20th second to the 260th, on 15 to 19 cores. Then they fell 20 s behind, and caught up 23 s after the load had ended.
They used no more CPU while behind, which suggests that there was no more to be had. But I do not know what began it.

`plain-origins` kept its promises too, at 938 µs a delivery and 275 MiB.

## A projection, not a measurement

[141](141-the-relay-against-the-mesh.md) has the times and connections for 2,400 and 24,000 servers. By these runs, each of them spends a thirteenth of a core on the peak and sends
about 9 Mbit/s, whatever their number. Only first-hand keys grow. At roughly 2 ms a handshake, a server that imports the room spends 5 or 50 s of CPU on them, over 96 s or 16 minutes.
`peak-1000` wants about 60 cores for its 125,000 deliveries a second, and up to 50 more during its first 40 s.
