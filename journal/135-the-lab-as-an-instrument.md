# The lab has to be quick enough to use between two changes

Speed work means running `lone-join` again and again, and most of a run was not the join. Measured on
32 shared cores at a load of 25 to 110, so wall times are upper bounds. The room is full-size.

| | before | after |
|---|---|---|
| generating the room | 13 s | 7 to 10 s |
| importing it, three founders at once | 70 s | 1 to 4 s from the cache |
| the audit | 2 to 10 s | the same |
| the check of one history of 12,000 events | 90 s, about 135 s of CPU, 4.3 GB | 24 s, 63 s of CPU, 3.3 GB |
| the check of 10.5 million pushes in a small room | 29 s, 2.6 GB | 14 s, 0.28 GB |

**Each founder still imports for itself.** A data folder records whose it is, and which events and
members are its own. To clone one the lab would have to edit the server's tables, and it would then be
testing a folder that no server ever wrote. So `--cache` keeps one folder for each founder, named by the
room's heads, the founder and the importing program. The heads hash the whole history, so a change to the
generator cannot leave a stale entry. Whoever is changing the server has a new program every time,
hence `--import-with`. That failed within ten minutes, when pages got checksums, and it failed loudly.

The room itself is not cached. What is left of its time is small beside the load, and it would need a
file format for the generator's graph.

**The check was not slow where I looked first.** I expected the millions of syncs. Nine tenths of it
were the twelve merges that are repeated on whole states: copying and hashing 400,000 strings for the
auth chain of each input, on two threads where four were meant. The chains are still walked whole, but
what is in all of them is now left out before ruma does the same. Three quarters of what remains is
those merges, and to cut that would be to check less. The memory of a long run was the pushes, of which
the verdict needs two facts for each event: the first receipt, and whether any was on a disk that lasted.

**Stand-ins and links have no hot spot.** With 2,400 pushes a second to eight servers, a push and the
sync that it causes cost about 290 µs in the lab and 160 µs in the relays, which made 11 system calls
for it. No part stood out: signing was a tenth. In `lone-join` a quarter of the lab's time is TLS
handshakes, with 1,700 new connections a second. What could go without a change on the wire went:
stand-ins check an event's signature once for all who get the same bytes, an idle relay no longer wakes
every 10 ms, and a storm on one machine has 54 relays and not 170. With the three founders of
`lone-join` alone, the links went from about 0.9 cores to 0.7, one run each.

**A shortage of connections could pass for a slow server.** A server that holds transactions while it
waits for their parents used up its share of the stand-ins' connections, and the parents then queued
behind them. A slow destination may now outgrow its share, and a run says if any request had to wait.
