# The first storms that ended

The full-size `storm`, on machines of 8 cores that were joined by tunnels. One run each. *Heard* is from when a join was due until a plain peer had
the newcomer's first message. Time to speak draws one such peer for each join.

| | 8 machines, seed 9402 | 22 machines, seed 9411 |
|---|---|---|
| how busy they were | 95% from the third clump on | the resident's, 51% |
| the joins returned | 0.9 to 2.7 s | 0.8 to 1.6 s |
| heard, median | 2.1 to 3.6 s, by machine | **1.75 s** |
| heard, p99 | 3.7 to 9.8 s, by machine | **3.32 s** |
| joins that some plain peer heard after more than 3 s | most | 7 of 50 |
| full state | 2 of 50 after 457 s, when it was stopped | all, 128 s into the load |

On eight, a resident ran for 4 s and its threads waited 24 s for their two cores, so that column measures the machines ([281](281-a-resync-that-yields.md)).
The second has 83,000 pairs of a join and a peer, and a later build.

The checker's verdict on the second, at `044b7fd`:

| | | goal |
|---|---|---|
| **time to speak** | 1.70 s median, **2.71 s** at worst | 1.5 s |
| full state | 31 s median, 62 s at worst | 45 s |
| sent by the busier resident | 276 MB | 400 MB |
| residents' own sends, p99 | 195 ms of 82, against 11 ms of 12 before | twice |
| a newcomer's memory until full | 320 MiB median, 360 at worst | 256 |

`join` was kept. **`converge` was broken:** one client's syncs did not add up to its server's state. It had asked for all members, its server was the last to turn full,
and the lab hung up 11 s later, before it had been given the room. The load now goes on until such clients have it. Whether it would have come is not shown.

**The 3 s was kept by the draw.** All seven late joins came in a double clump, twenty within 1.7 s. In the three clumps of ten, every plain peer had every first
message within 2.8 s. Two of the seven were late at over a tenth of the peers, so another draw might have failed.

What is left, as far as I can tell:

- A join returns in 1.1 s where it takes 0.56 in a room a tenth of the size. The newcomer answers 1,680 handshakes meanwhile, about 5 MB of its uplink.
- There are 15 detours ([192](192-a-strangers-key-holds-up-its-carrier.md)), and two residents that do not agree on them. Twenty strangers must share, and then one's key holds up another's message.

Not tried: fewer detours, a handshake without the post-quantum share, and asking peers for several strangers' keys in one notary query.

A newcomer whose agent fails now turns to its other resident. Before, it shared the message out among the few carriers it knew, itself among them.
`storm-resident-dies` was run only on eight machines and an earlier build, where the residents were already late before one died.
