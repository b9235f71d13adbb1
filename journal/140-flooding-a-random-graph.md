# The relay floods a random graph, and pays four copies for it

Sent directly, the busiest server's 36 messages a second to 2,400 others are 550 Mbit/s of events alone.
Others have to pass them on, and those others have different owners.

**A tree by rank**, from a hash of each server's name, needs no negotiation and sends one copy. I dropped it on
paper. Names are cheap, so the top ranks can be bought. And a tree of degree 12 has a twelfth of its servers
inside, so to kill the busiest tenth is to kill all of it, and everybody must then find out at once who is left.

**Plumtree and HyParView.** `iroh-gossip` 0.101 has both as a state machine without I/O, and `plumtree` and
`hyparview` are small and at 0.1. HyParView finds members, which a room's state already lists and restricts, and
it learns them from its neighbours, who may lie. Plumtree prunes a link at each duplicate; that crate's own notes say
that this suits one sender and grows redundant with many. It also forwards before the application has seen the
message, and keeps no order, where each event that overtakes a parent is a write to disk for us.

**gossipsub** (`libp2p-gossipsub` 0.50, 23,000 lines) is the nearest: a mesh of degree six, flooded. But it is a
behaviour of a libp2p swarm, with its own identities and transports, and ours must be a server's name and HTTPS through
its proxy. Its message cache and lazy announcements would repeat the log and the comparison of heads.

So we took gossipsub's shape and none of its code. Each server draws three hosts from the roster, takes up to eight
guests, and streams all of them its log. Four things come free:

- A log has parents first, so each stream has, and the first copy of an event can be placed at once.
- Only what was checked and saved is passed on. Nothing that is rejected gets past its first hop.
- There is no failover. A dead or censoring neighbour is one of about six.
- Nobody chooses to be our host. The oldest is replaced every 15 s, which also joins up a healed partition.

A model (shortest paths, 40 ms a link, 100 events, commits on the 100 ms tick of [142](142-the-tick.md)) settled the
degree. It gave a median of 337 ms for 50 servers, where the lab then measured 336. For 2,400 servers:

| hosts | copies | everywhere, median and p99 | with the busiest tenth dead: p99, and servers cut off until they redial |
|---|---|---|---|
| 2 | 2.4 | 817 and 902 ms | 1,370 ms, 26 |
| **3** | 3.9 | 604 and 665 ms | 898 ms, 2 |
| 4 | 5.4 | 514 and 574 ms | not run |

A copy is known by a keyed hash of its bytes, before any parsing. By ID, a spoiled copy could keep the real one out.

**`saved`.** The origin also pushes each event to three neighbours in ordinary transactions, and a replacement
is sent whatever any of them has not acknowledged. After that the comparison of heads answers for it, as it does
for a dead origin. A server that leaves the room compares no more, so it pushes its last events to everybody. So does
one that has had no stream for 30 s. That was 10 s, until a run of 300 servers on a starved machine made me see
that an overloaded server would then add the dearest work of all.

**Keys** are first-hand, and three round trips at each hop would hold up all that follows. So a large room's keys
are fetched ahead, 25 a second. For a newcomer's, the first server to miss it tells its neighbours before it
asks, and they theirs, so that all ask together.

**Typing and receipts** are not implemented. They are unsigned, so they cannot be relayed. When they come, they
are to be sent only in rooms that are too small for the relay: in a large one a server shows its own users' alone.
