# A join runs its three waits side by side

## The problem

A cold join through a Wade resident was a chain of round trips, at 80 ms each:

| | round trips | now |
|---|---|---|
| TCP, TLS and `make_join` | 3 | 3 |
| the resident fetches our key | 3 | 2 more, behind `send_join` |
| `send_join` | 1 | 1 |
| its answer, under slow start | 4 | 3 |
| the keys of the answer's signers | 3, and 4 more if one is dead | behind all that |

And joining is not yet reading. At 300 messages a second, on a busy machine, a join returned in 0.95 s, and its user
read the first message at 4.7 s. Every event that is pushed to a newcomer descends from hundreds that were made before
the room had heard of it. We followed those a few at a time, and each step waited for a key.

## Options

### The handshake (`a08d43f`)

**The resident offers before it has our key,** if anyone at all could join the room. A template changes nothing, and
`send_join` still waits for the proof. [What that tells a stranger](../docs/extensions.md#a-fast-make_join) is less
than it could learn by joining.

**The offer says whose keys we will need.** The plan had been to send the keys themselves and confirm them later. That
would let a resident forge for a live server until the audit. Naming the owners early hides the same time and changes
nobody's trust.

These are the joiner's own logs, in ms, for six joins each. The graveyard room had 300 servers, the full-size room's 240
changes of power and 30 messages a second. The machine's load was 177 to 179 on 32 cores, so whatever is computed is
slow.

| | join sent | answer begins | answer whole | keys | joined |
|---|---|---|---|---|---|
| `0e9a648` | 259–281 | 502–517 | 837–875 | 1,014–1,877 | 1,074–1,943 |
| `0bafca5` | 264–309 | 530–664 | 800–1,017 | at once | 949–1,215 |

**The answer** is 412 kB of events, most of them old power levels. zstd at level 1 makes that 83 kB, where our gzip has
a ratio of 2.9 ([the resync](the-resync.md)), and level 9 only 79. It is offered to every peer, as a standard content
coding. The rest is signatures and hashes. The lab charges one round trip here that TCP would not, since it does not
split a chunk to fill what the headers left of the first window.

Not built: sending the state before the proof, when the connection is idle for three round trips. It would let anyone
read a public room's state without leaving a join behind. Sealing it until the proof would do, for about 160 ms and a
second format.

### The first events (`a08d43f`)

The plan was a live feed of the resident's whole log, until pushes took over. That needs a rule for when they have, a
way to move to another server, and up to 60 Mbit/s from a resident with 25 newcomers (by arithmetic). But the maker of
an event that *descends from the join* knows of us, and pushes. So the feed is the rest: the events beside the join,
with their boundary events and member events. It dries up by itself, it is closed under ancestry, and if the resident
dies the usual search does the same job slowly.

It is pages, not a stream. The resident keeps nothing between them, and a proxy that buffers does no harm. The first
request travels with `send_join`, so the page is checked by the time the join is made, and it brings the first screen of
history too.

At 150 messages a second on 1,200 servers the feed was 450 events, and the first message was read 6 ms after the join
returned. In a clump of ten the lag was 0.44 s at most. Each page waits for its new servers' keys, but the waits
overlap.

Through a plain resident the same events come by `/backfill`, a hundred at a time, in rooms of 100 servers or more.

| first message read, 200 servers, 150 a second, load about 115 | | | |
|---|---|---|---|
| later hedges alone | 2.38 s | 2.05 s | 3.49 s |
| with `/backfill` | 1.81 s | 1.85 s | 2.12 s |

The joins had returned at about 1.1 s. The runs before the change had a load of 175, so only these two rows can be
compared.

### A resident that falls silent (`de7b18c`)

`make_join` has always gone to the next server after 700 ms. But once one had made an offer we waited for its answer to
`send_join` for up to five minutes, which a resident that will not omit members can need. In the scenario `cut-resident`
a resident is cut off between the two requests, and on seed 1 a join took 6.8 s although the other resident was there
all along.

- **Give up sooner.** That fails every join through a slow resident.
- **Send the same event to the next resident.** There is then only one join. But a resident that is cut off
  may be the only one with that event's parents, and in a restricted room only it can countersign.
- **Make a second join with the next resident,** and take whichever answer begins first. Both events may end up
  in the room, where they say the same thing.

I built the third. The second join is begun after 1 s without a first byte, not without a whole answer, or two downloads
would share the joiner's link in every large room. The slowest join of that run then took 2.5 s, and seeds 1 to 3 kept
every promise.

We fetch the keys of the first three servers in `via` at once. If the first has not served its own within 350 ms and the
next is Wade, the next is asked then and not after 700. With the first resident stopped, the join was sent at 455 to 461
ms and returned at about 1.2 s. A Wade resident now has a second to finish its answer, not only to begin it, so one that
falls silent halfway no longer costs 30 s.

In a clump of ten through two residents no second `send_join` was made. The joins returned in 0.9 to 1.5 s, and the
residents stayed under 86 MiB. With 3,000 changes of power and 1,000 other pieces of state a join took 2.65 s at a load
of 190, up to half of it checking and storing.

## The choice

The resident makes its offer before it has our key, and names the keys that we will need. It then gives us the *join
feed*: the events beside the join, which nobody will push. A second resident is tried beside a silent one.

## What failed

**I had thought that the early offer (`0e9a648`) would be the end of it.** The keys were still last. Neither resident
had ever met the dead servers, so the first three witnesses knew nothing, and the others were asked a second later. In a
join all are now asked at once. And two witnesses that agree are believed without 300 ms for the others to differ, which
never stopped two liars from inventing a key's ID ([keys of dead servers](keys-of-dead-servers.md)).

**At first `/backfill` from a plain resident made things no better:** 4.2 to 4.5 s, against 3.0 to 5.0 without. The log
showed why. A request for an event ends only when the answer's key is found, which takes about as long as we waited
before asking somebody else. So nearly every request was doubled, to a random member, over a cold connection, and often
to a dead one. With 16 requests open we now wait a second, and when the server that relayed an event is busy we ask its
author, to whom the key fetch has left a connection.

The early offer exposed an old fault. A joiner that crashed while we fetched its key got a 401 for the next second. We
now wait that second out.

**Limiting handshakes** (`250ab92`). 1,680 servers come for the newcomer's key while the answer to `send_join` is on its
way. That answer took up to 1.5 s, where slow start explains 0.25. So a new connection now waits until other tasks have
had a turn. These are full-size storms on eight machines, seed 9402, one run each, and the builds differ in more than
this:

| at a time | joins of the first two clumps returned | a plain peer had their first message, slowest |
|---|---|---|
| all | 0.9 to 2.5 s | 1.7 to 4.5 s, and one of 31 |
| 4 | 0.9 to 1.5 s | 1.9 to 13 s |
| **64** | 0.9 to 2.3 s | 1.7 to 6.0 s |

| at a time | joins of the last clump returned | a plain peer had their first message, slowest |
|---|---|---|
| 4 | 2.4 to 3.6 s | 17 to 51 s |
| **64** | 1.1 to 2.5 s | 3.5 to 19 s |

Four was my guess, and it starved them: a turn is 61 other tasks. These runs do not show that 64 is better than no limit
at all.

## Late joins on busy machines

Four runs of `chaos` out of five broke the 3 s. To trace that we cut it down to 170 real servers, seven minutes and fewer faults, which keeps two machines about 80% busy, and
read the late newcomers' logs. There were two causes.

- **The limit on handshakes did too little.** A newcomer that gets a fraction of a core needs some 200 ms for a turn of 64, and each step of the join waited for a turn: one answered
  its client 370 ms after it had joined. A crowd of handshakes, ours and theirs, now runs on threads of its own, and the limit is gone. Up to twelve stay where they are, to spare them the trips.
- **Each page of the feed waited a second** for the key of any server that was away, and among fifty signers one usually is. Many joins read just a second after they had returned. A page now
  goes on after 400 ms with what has verified.

| of 35 joins, in seconds | seed | machines busy | returned, median | read, median | heard, median | joins that broke the promise |
|---|---|---|---|---|---|---|
| before | 9101 | 84% | 0.84 | 1.45 | 1.42 | 3 |
| **after** | 9101 | 77% | 0.72 | 1.23 | 1.31 | none |
| before | 9102 | 83% | 0.87 | 1.57 | 1.54 | 1 |
| **after** | 9102 | 72% | 0.71 | 1.27 | 1.35 | none |

The two changes were not measured apart. The builds before were also optimized for size, which [cost CPU](what-a-delivery-costs.md), so some of the gain is that of quieter machines.

Not tried: a newcomer that leaves its first message to gossip, as it once did. That would spare it a handshake with each server, but it is what [keeps it heard](never-kept-waiting.md#pushing-to-all) in a partition.

## The first message and the rush for keys

Once a join is out, 2,400 servers call the newcomer for its key, and its first message must leave through that crowd. On one core, no peer had heard before 3.03 s in one run of two.
We took it that the request to a delegate needed a new connection, whose handshake waited behind theirs. So our own handshakes have their own permits, and one connection
to the resident is opened ahead and left to that request. In two runs since, the first peer heard after 1.4 and 1.3 s, the median one after 2.5 and 2.1 s, and the last still after 3.4 and 3.0 s.

Through a plain resident a newcomer pushed to every peer itself, and the last heard after 5.0 s. Now any Wade witness may coordinate, and that is 3.6 and 3.1 s.
The median peer hears no sooner, at about 3 s. These builds were not run by turns, and differ in other ways too.

## Whether it still stands

Yes. The figures of the first two sections are from a machine at a load of 115 to 190 on 32 cores. But a join [no longer
asks any witness for a key](whose-word-counts-for-a-key.md).
