# The job, and the number that we chase

## The problem

Someone on a small server wants to say something in the Riverbend Commons' busiest room: 2,400 servers, 180,000 members,
400,000 state events, 300 messages a second. Today they wait up to twenty minutes. We promise three seconds and aim for
one, and the state must never end up wrong. [docs/design.md](../docs/design.md) has the exact definitions.

How we knew where the time goes: before any of Wade existed, a separate test program, called the *referee* in this
journal, generated that room, played its 2,400 servers on loopback and checked every answer. It was written from the
specification and is not part of this repository; the [lab](the-lab.md) has since taken its place.

| | join | speak | full state | takes in |
|---|---|---|---|---|
| Synapse 1.163, silent room | 0.3 s | 0.9 s | 749 to 776 s | |
| Synapse 1.163, 2 messages a second from the join on | 0.3 s | 1,206 s | 1,206 s | 15 to 20 a second |
| Conduit 0.10, no partial state | 375 s | 380 s | with the join | 8 a second |

## Options

- **Make `/join` fast.** This is the tempting reading, and it is wrong: Synapse's partial join is fast already.
- **Make the room work at once, at peak.** What fails is all that follows the join. Synapse showed 15 of 2,413 messages
  during its resync, and afterwards could not keep up with a fifteenth of this room's traffic.

## The choice

We measure *time to speak*: joining, sending, hearing a stranger and being heard by one, at peak traffic. So the design
starts from the cost of one event, and not from the join. Three floors shape it:

- 400,000 signatures, checked strictly one at a time, are 19 core-seconds. That cannot fit in 3 s on
  two cores and is nothing in 10 minutes. So the user must speak *before* the state is checked, and
  everything accepted meanwhile must be open to revision.
- Resolving this room's whole state takes ruma about 0.8 s, and at peak nearly every event is a
  merge. So a merge must cost what differs, not what is there.
- A disk syncs a few thousand times a second for one process, and 24 times a second each for a
  thousand. So events must share commits.

Commit `1c9a27b` is the *baseline*: the first that did the whole job, in plain Matrix only. Every later version is
measured against it, [below](#the-baseline-1c9a27b).

## What failed

The referee flattered the baseline. It has no network delay, its live messages all descend from the join, and it does
not wait for a third server to show our message. There the baseline spoke within 0.1 s. In the lab it took 15 to 114 s.

## Whether it still stands

Yes. [docs/design.md](../docs/design.md) has the definitions and the goals.

## The baseline, `1c9a27b`

### Under the referee

The full room (2,400 servers, 180,000 members, 400,000 state events) at 300 messages a second, on loopback, with Wade on
2 cores. Each row is one run, with its own seed, on its own virtual machine; those machines' processors differ by up to
a factor of two. Every run passed: the exact state, every message seen once and in order, and our user's message at
every live server.

| room version | options | speak, s | full state, s | lag p50 / p99, s | peak MB | CPU, s | disk, MB |
|---|---|---|---|---|---|---|---|
| 10 | | 0.08 | 76 | 0.28 / 1.08 | 471 | 122 | 452 |
| 11 | | 0.08 | 52 | 0.09 / 0.48 | 402 | 84 | 441 |
| 12 | | 0.05 | 45 | 0.06 / 0.47 | 375 | 71 | 404 |
| 10 | state withheld for 5 s | 0.16 | 61 | 0.13 / 0.65 | 435 | 95 | 445 |
| 11 | the same | 0.09 | 61 | 0.13 / 0.68 | 433 | 98 | 445 |
| 12 | the same | 0.09 | 62 | 0.10 / 0.68 | 401 | 99 | 411 |
| 11 | a banned user speaks | 0.12 | 73 | 0.22 / 0.99 | 458 | 115 | 450 |
| 11 | 30% of servers silent | 0.39 | 51 | 0.08 / 0.49 | 387 | 82 | 441 |
| 11 | 30 servers unlisted | 0.08 | 72 | 0.19 / 0.95 | 449 | 115 | 450 |
| 11 | the resident sends all members | 48.5 | 53 | 30 / 54 | 1,062 | 94 | 459 |

On a machine that was running four times as many busy threads as it had cores, version 12 took 0.13 s and 80 s, with a
lag of 2.8 s at p99 and 675 MB.

Synapse 1.163 on PostgreSQL, also on 2 cores, in the same room in version 11:

| messages a second | speak, s | full state, s | messages shown | peak MB |
|---|---|---|---|---|
| none | 0.84 to 0.95 | 749 to 776 | | 2,090 |
| 2 | 1,206 | 1,206 | 15 of 2,413 | 3,583 |
| 300 | 2.5 | not within 25 minutes | 6 of 449,986 | 2,682 |

The first two rows were measured before Wade existed. The last is from a machine so overloaded by other work that only
its order of magnitude means anything.

The referee's "speak" stops when the user has an event ID and has heard a message. It has no network delay, its live
messages all descend from the join, and it does not wait for a third server to show ours; reaching all 2,400 took about
2 s. The design's time to speak includes all three, and the lab measures that.

Of about 80 core-seconds, the signatures of the state are 19 and are the floor. The rest is ours to cut.

`de7b18c`, which adds witnesses, digests and repair, passed the first nine of those runs again, six at a time on one
machine: it spoke after 0.05 to 0.08 s and had full state after 64 to 76 s, with a lag of 0.34 to 0.43 s at p99, 307 to
321 MB and 92 to 110 core-seconds. The machines differ, so this is no comparison with the table above.

### In the lab

The figures above are for a narrow graph on loopback. The lab adds what the job really has: a small server behind
80 ms and 100 Mbit/s, residents that are Wade too, and a graph as wide as 300 messages a second from 2,400 servers make
it. Everything here is the baseline (`1c9a27b`), on machines of 8 cores that the lab kept about 80%
busy, so times are upper bounds. The lab then issued P-384 certificates, which are costly ([the
lab](the-lab.md#what-failed)), so time the baseline again before comparing.

#### `lone-join`

| seed | 201 | 202 | 203 |
|---|---|---|---|
| the join returned | 2.35 s | 1.93 s | 6.51 s |
| **time to speak** | 114 s | 15.5 s | 19.7 s |
| **full state** | 500 s | 261 s | 417 s |
| longest stall of the newcomer's timeline | 133 s | 70 s | 110 s |
| requests for `/state_ids` | 124 or more | 81 | 96 or more |
| sent by the resident | 4,031 MB | 2,142 MB | 2,872 MB |
| peak memory | 871 MiB | 563 MiB | 774 MiB |
| CPU for each delivery | 3.49 ms | 3.41 ms | 3.47 ms |

All three broke `join` and kept the other four promises.

#### `storm`

Fifty newcomers, on 14 machines, seed 301. All fifty joins returned: the median in 3.4 s, the slowest in 32.7 s, and 30
of them in more than 3 s. **None had full state after ten minutes.** Both residents and ten of the newcomers were killed
for outgrowing their 1 GiB, the residents after sending 5.8 and 3.6 GB.

Time to speak was 16.9 s at the median and 451 s at worst, and a delivery cost 5.8 ms. Only `partial` was kept:

- **`saved`.** The killed residents were not started again, so their last events were nowhere to be found,
  and ten million deliveries were still outstanding when the lab's timeout ran out.
- **`converge`.** The founders' states were not those of the events that they held. They were minutes behind
  and still taking events in while they were asked, but the server had faults too ([repair](repair.md)).
- **`order`.** 72 times a founder showed an event after its sender's next. That can happen only across a gap
  that was closed by a peer-supplied state, and a room guards against it by remembering each sender's latest
  event. It remembered 16,384 senders and then forgot them all, which we take to be the cause. It now forgets
  none ([repair](repair.md)).

Judging the history, of 4 GB, took 326 s and 16 GiB or more.

Two other runs gave no figures. In the first the lab's own link proxies ran out of files ([the
lab](the-lab.md)). In the second, on seed 302, **no join succeeded** in 150 s, and we stopped it: the room's
state had an event from a dead server whose key neither resident had ever held. A joiner now asks the moderators'
servers too.

#### Where the work on speed started

1. **Boundary events.** We expected a dozen boundary events for a join and found a hundred, each answered with 19 MB
   that fills the link which the live events need. Wade peers have since learned to answer with a difference
   ([cross checking state](cross-checking-state.md)), but the room's other servers are plain.
2. **The re-authorization races the room.** On a later build it authorized about 470 events a second while 300 more
   arrived, so a resync that starts late hardly ends. [Cheaper merges](state-as-a-trie.md) have since taken
   that to about 4,000.
3. **The resident's memory**, which grows with the joiners that it serves at once.
4. **CPU for each delivery**, which is 75 times the cost of the signature check.

## Sixty million messages (`6e5a34a`)

`long-history` took 84 minutes to import on seed 9301, and the resident's database was **17.95 GB**, or 297 bytes for
each event.

The generator had dated the history wrongly, so we moved the machine's clock during the run. **These figures are from
the newcomer's log, and are no verdict.**

| | through 60 million messages | `lone-join`, three seeds, on a like machine and the same lab |
|---|---|---|
| the join returned | within 1.6 s of being tried again | 0.9 to 1.2 s |
| time to speak | not measured | 1.7, 2.0, 2.4 s |
| full state | **97 s** | 21, 20, 23 s |

**History does change the time to full state.** The newcomer was idle, waiting for chunks that came at 2 to 13 a second.
We take it that the state source was reading 400,000 state events from among 60 million messages, each from a page of
its own that was not in memory. To try: keep state events on a table apart from messages, or keep the last snapshot
across restarts and idle spells.
