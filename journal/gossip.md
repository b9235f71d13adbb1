# Wade servers flood events over a random graph, and not down a tree

## The problem

Sent directly, the busiest server's 36 messages a second to 2,400 others are 550 Mbit/s of events alone. Others have to
pass them on, and those others have different owners.

## Options

**Only flooding and the direct mesh were built. The tree, Plumtree and gossipsub were rejected on paper.**

**A tree by rank**, from a hash of each server's name, needs no negotiation and sends one copy. I dropped it on paper.
Names are cheap, so the top ranks can be bought. And a tree of degree 12 has a twelfth of its servers inside, so to kill
the busiest tenth is to kill all of it, and everybody must then find out at once who is left.

**Plumtree and HyParView.** `iroh-gossip` 0.101 has both as a state machine without I/O, and `plumtree` and `hyparview`
are small and at 0.1. HyParView finds members, which a room's state already lists and restricts, and it learns them from
its neighbours, who may lie. Plumtree prunes a link at each duplicate; that crate's own notes say that this suits one
sender and grows redundant with many. It also forwards before the application has seen the message, and keeps no order,
where each event that overtakes a parent is a write to disk for us.

**gossipsub** (`libp2p-gossipsub` 0.50, 23,000 lines) is the nearest: a mesh of degree six, flooded. But it is a
behaviour of a libp2p swarm, with its own identities and transports, and ours must be a server's name and HTTPS through
its proxy. Its message cache and lazy announcements would repeat the log and the comparison of heads.

### Flooding against the direct mesh (`54768e4`)

The same build and traffic, with `relay_above` below or above the room's size; small servers, 80 ms apart; one run each,
of 15 to 20 s. The machine's load average was 100 to 150 and a run got about 4.5 cores, so CPU times are inflated and
tails are upper bounds. Each server also answered two syncing clients.

| | everywhere, median | p99 | CPU a delivery | busiest uplink | sent by the median server |
|---|---|---|---|---|---|
| 40 servers, 37.5 a second, mesh | 144 ms | 799 ms | 1,821 µs | 3.8 Mbit/s | 0.8 MB |
| the same, gossip | 320 ms | 513 ms | 1,205 µs | 2.5 Mbit/s | 2.6 MB |
| 20 servers, 300 a second, mesh | 221 ms | 1,200 ms | 692 µs | 10.6 Mbit/s | 3.7 MB |
| the same, gossip | 330 ms | 493 ms | 589 µs | 12.1 Mbit/s | 13.9 MB |

The mesh is quicker for the usual message and sends a third of the bytes, but its busiest uplink grows with the room.
The two cross between 20 and 40 servers, and so gossip begins above 32. Gossip's busiest uplink at 37.5 a second was 2.2
to 2.5 Mbit/s with 30, 40, 50 and 60 servers.

With the six busiest of 60 servers killed for 10 s, the median was 429 ms and the p99 1.7 s. With four cold joins among
60, the slowest spoke after 1.07 s, and the p99 of all messages was 1.3 s.

### A projection, and not a measurement

At 300 messages a second of 800 bytes, Zipf over servers. Times are from the model under [the choice](#the-choice),
which leaves out queues and cold keys. The mesh's uplink is the events alone.

| servers | mesh: busiest uplink | gossip: usual uplink, and at twelve neighbours | connections | everywhere, p99 | fetching all keys |
|---|---|---|---|---|---|
| 300 | 90 Mbit/s | 8 and 23 Mbit/s | 12 each way | 0.55 s | 12 s |
| 1,000 | 260 | the same | the same | 0.61 s | 40 s |
| 2,400 | 550 | the same | the same | 0.67 s | 96 s |
| 24,000 | 4,300 | the same | the same | 0.77 s | 16 min |

What does grow is first-hand keys: every server shakes hands with a newcomer in its first second. At 24,000 that, and
not the events, would be the limit.

## The choice

We took gossipsub's shape and none of its code (`54768e4`). Each server connects to three random neighbours, accepts up
to eight more, and streams its log to all of them. That costs about four copies of each event. In return:

- A log has parents first, so each stream has, and the first copy of an event can be added to the graph at once.
- Only what was checked and saved is passed on. Nothing that is rejected gets past its first hop.
- There is no failover. A dead or censoring neighbour is one of about six.
- Nobody can choose to be one of the three. The oldest is replaced every 15 s, which also joins up a healed partition.

A model (shortest paths, 40 ms a link, 100 events, commits on the 100 ms tick described below) settled the degree. It gave
a median of 337 ms for 50 servers, where the lab then measured 336. For 2,400 servers:

| neighbours chosen | copies | everywhere, median and p99 | with the busiest tenth dead: p99, and servers cut off until they redial |
|---|---|---|---|
| 2 | 2.4 | 817 and 902 ms | 1,370 ms, 26 |
| **3** | 3.9 | 604 and 665 ms | 898 ms, 2 |
| 4 | 5.4 | 514 and 574 ms | not run |

A copy is known by a keyed hash of its bytes, before any parsing. By ID, a spoiled copy could keep the real one out.

**No event may be lost** (the promise `saved`). The origin also pushes each event to three neighbours in ordinary
transactions, and a replacement is sent whatever any of them has not acknowledged. After that the comparison of heads
answers for it, as it does for a dead origin. A server that leaves the room compares no more, so it pushes its last
events to everybody. So does one that has had no stream for 30 s. That was 10 s, until a run of 300 servers on a starved
machine made me see that an overloaded server would then add the dearest work of all.

**Keys** are first-hand, and three round trips at each hop would hold up all that follows. So a large room's keys are
fetched ahead, 25 a second. For a newcomer's, the first server to miss it tells its neighbours before it asks, and they
theirs, so that all ask together.

Typing and receipts are unsigned, so they cannot be passed on. In a large room they stay on the user's own server.

### Events are taken in ten times a second (`54768e4`)

Most of what an event costs is the commit, the frames to six neighbours and the syncs that follow it, and those are paid
once for all that comes together. So after a commit gossip waits for a tick. In a quiet room the first event waits for
nothing.

Fifty servers at 37.5 messages a second, one run each, at a load average of about 150:

| tick | CPU a delivery | everywhere, median | p99 | send, p99 |
|---|---|---|---|---|
| 20 ms | 2,135 µs | 283 ms | 1,160 ms | 118 ms |
| 50 ms | 1,613 µs | 281 ms | 654 ms | 48 ms |
| **100 ms** | 1,069 µs | 336 ms | 543 ms | 21 ms |

I began with 50 ms, expecting each hop to cost half a tick. It costs less, since an event takes whichever path happens
to be about to tick. The two shorter ticks used up the run's share of the machine, which is most of their tails. In the
model above, 100 ms instead of 50 costs 2,400 servers 150 ms.

Passing an event on before it is authorized would take the tick off the path. But then any server with a key and one
neighbour could have the whole room check and carry events that nobody accepts.

### What a delivery costs (`71b0e6c`, `a32d4a7`)

One server took 300 messages a second from 240 plain origins, with one client syncing. Each cost 1,709 µs, and the two
signatures were a small part. The process went to sleep 6,000 times a second, twenty times for each event: two trips to
other threads to parse and verify, a commit, and four more for the sync that it woke.

- **Small transactions share a commit.** They wait until 30 ms after the last. Our own users' events and full
  transactions never wait, nor does a server that is the only sender: it has one transaction in flight, so
  waiting would only slow it. Gossip keeps its own beat.
- **A few events are checked where they arrive**, and the room's ACL is parsed once and kept in its status.
- **A sync takes one trip.** Tokens and filters are remembered. A client that comes back with the last token
  waits first and looks afterwards. A short answer is written by the thread that read it, uncompressed. The
  status has the room's last mark, which spares the search for it unless a commit is under way.

| | before | after |
|---|---|---|
| CPU for a delivery, µs | 1,709 | 795 and 863 |
| sleeps a second | 6,000 | 900 to 1,100 |

Those are 30 s with a tenth of the members, cold connections included, without link-time optimization, and at a load of
120 to 150 on 32 cores. The goal of 150 µs is far off there, and the profile is now flat: the writer 35%, the two
signatures 14%, parsing 5%. Parsing takes 39 µs in that server and 5 in a loop, so most of what is left is caches that
others have emptied between two events. Only larger batches help with that, and they cost latency.

One async thread in place of two halved the sleeps again, to 400 a second. But that run took 1,021 µs, so nothing was
shown, and it would leave one core for thousands of handshakes. It is not in.

Forty servers, each with a syncing client, on a saturated machine and without link-time optimization:

| µs a delivery | at 37.5 a second | at 300 |
|---|---|---|
| in all | 870 | 324 |
| the room's writer, and of that its commit | 195, 57 | 98, 21 |
| the signature | 57 | 43 |
| parsing | 36 | 22 |
| ruma's authorization rules | 30 | 14 |

The same work costs twice as much when four events come in a tick as when thirty do, because each tick finds the
processor's caches emptied. The lab's own share is about 35 µs. These ran side by side with an unchanged build, once
each:

| tried | before | after | visible everywhere, p99 | |
|---|---|---|---|---|
| freed memory kept for a second, at 300 a second | 307 | 304 | the same | not in |
| and huge pages | 307 | 354, and 124 MiB for 71 | 1.44 s for 0.47 | not in |
| one async thread, at 37.5 | 957 | 984 | the same | not in |
| frames at most ten times a second, at 37.5 | 957 | 1,016 | 0.56 s for 0.39 | not in |
| a tick of 200 ms, at 37.5 | 957 | 738 | 0.58 s for 0.39 | only when overloaded |
| the savings below, at 300 | 305 | 285 | the same | in |

- Every event that left the server cost a query for its redactions. A sieve of 64 KiB now answers for nearly all.
- A sender's messages on the same auth events are checked against those once. The check against the state before each
  remains.
- An event is shared and not copied, and a sync takes members from the cache.

I had expected the allocator and the wake-ups to matter, and neither did. Only the size of a batch does, so the tick is
now twelve times what the last one's work took, between 100 and 200 ms. The shortest [has since become 150](what-a-delivery-costs.md).

### Streams are packed

An event at the peak is 1,080 bytes of JSON, and a server sends about four copies. Over half of those bytes are the IDs of ten parents and three auth events, which its neighbours in the stream cite too.
So an event is now packed as in the store, and each ID is a place in a list of the last 255 that the stream has named. A reader asks for that in its query, which an older server ignores.

Twenty servers of `light-1000` for a minute, one run each on a busy machine. The bytes are all that the median server sent, with its cold start:

| | bytes a delivery | µs a delivery | everywhere, p99 |
|---|---|---|---|
| JSON | 5,040 | 984 | 1.70 s |
| packed, in base64 | 2,100 | 966 | 1.55 s |

Base64 was a quarter of what was left, so the bytes now go as they are, with line breaks escaped. Fourteen servers then sent 1,830 bytes a delivery in a run of one minute, and **1,380 in one of two minutes**,
where the cold start counts half as much. Seven such servers and seven that read only JSON kept every promise together.

Packing costs a little CPU. It and unpacking every copy are 6% of a server's time, and side by side a delivery took 740 µs with the changes of [a pushed event](what-a-pushed-event-costs.md), and 690 without any.

The reader turns each line back into JSON, and from there all is as before. So a packing is trusted no more than JSON, and a copy is still known by its bytes.
A frame that finds no room is dropped, so the writer's list moves on only with the frames that were sent. Offers in place of copies were not tried again.

## What failed

I expected the heads to grow without bound, since events made within one delay all cite the same oldest ones, and a
script seemed to show ten more each second. I had written the cure before I found that the script sorted some children
before their parents. There were 8 to 20 heads, and in a model the rule as it stands keeps them at the number in flight.

**A server that was behind made itself further behind** (`a022c41`). It lacked every head that it heard of, so it asked
busy peers for events that were waiting in its own streams. That took a quarter of all CPU. Now a room counts as
overloaded for 3 s after a slow tick, and meanwhile asks for no parent (for 60 s at most) and pulls no page (30 s). Two
hundred servers at 300 a second from a cold start, one run of 50 s each:

| median time to a client, for messages sent after | 2 s | 12 s | 35 s |
|---|---|---|---|
| before | 2.0 s | 2.9 s | 8.8 s |
| asking less when overloaded | 2.0 s | 0.47 s | 0.47 s |

It did not save 300 servers: once the lag outlasts those limits, pulling is back at 23% and merges are 18%.

**A burst went one hop a second.** More than 200 rows in one commit counted as a backlog, which is pulled and not
streamed. When thirty killed servers came back with a thousand messages, two newcomers read nothing for 3.1 and 3.3 s.
Now only what came by no stream counts. The killing itself cost nothing: 99% of deliveries took under 0.44 s.

**One line made the whole room connect** (`59d236b`). Neighbours pass on the name of a server whose key they lack, so
that all fetch it together. One member could so have every server open ten TLS connections a second to any host. Now a
room allows 16 such names in ten minutes.

**A link stopped reading while it fetched a key.** A chunk has some 15 events and a key takes three round trips, so a cold server's streams carried about 60 events a second. In a trial with `light-2400`, messages were
visible everywhere after 24 s at p99, and after 1.7 s once a link read on meanwhile. It now reads up to 384 KiB ahead, and all of that shares the next wait. In `light-1000`, from a cold start, the p99 fell from 88 s to 1.7 s, and a delivery from 995 to 840 µs. Those are single runs on a busy machine, and the second also had [pacing](pacing-by-the-link.md).

## Whether it still stands

It works, and each server still sends four copies of each event. The tree still
has to be built and measured against it. Nearly all figures here are single runs on an overloaded machine.
