# A pushed backlog waits on disk, and is taken in order

## The problem

Among 200 plain peers, a server that had been down for two minutes of the peak outgrew 1 GiB and was killed (W146). The `away` scenarios had hidden that,
because their load stopped half a minute after the return. They now keep it on until the server is level.

All origins push their queues at once, and each event's ten parents are in other queues. So every event became pending, had its parents searched for,
was shown early past them, and was shelved and brought back. An event that comes in order costs a tenth of that.

## The options

| | |
|---|---|
| Hold each transaction open until the heads come near it. | The prototype: level after 46 s, in 267 MiB. But a plain server has one queue for all its rooms, and this held it for up to 25 s. |
| Refuse what is far ahead, and pull. | Plain servers cannot be pulled from in order, and Synapse backs off for minutes. |
| Make pending events cheaper. | Their number still grows with the gap. |
| Spool, and release an event once its parents are held. | Not built. It takes ten look-ups for each event at each try, to learn what the order of depth nearly always gives. |
| **Spool, and release by depth.** | Chosen. |

## The choice

A member's transaction that lacks a parent, and ends over 100 generations past our heads, is verified, written to the table `spool` and acknowledged.
One task for each room gives the room what is within 100 generations, 256 events at a time, and the commit that takes them removes them from the spool.
So the room sees the traffic that it missed, as it would have seen it live, only faster. The engine did not change.

- **It balances itself.** While one busy origin's pushes are the limit, some events wait for them in memory, which costs more. Once the processor is
  the limit, the spool gets ahead and nothing waits.
- **Depth decides only when.** A false one makes an event early or late, and it is then pending like any other. At the greatest depth, 50 ms count as a generation.
- **What nobody pushes is still searched for.** If nothing is near, the oldest of the rest go in: 16, and twice as many each quarter of a second, up to 256.
  A gap that must be [walked back](long-gaps.md), or that never closes, is thus met as before, half a second to five seconds later.
- **A slow room holds no plain server up.** After 1.5 s its transaction is spooled wherever it belongs. A Wade peer waits for the room.
- **Quotas.** A server has 256 MiB of spool, and all have 2 GiB. Beyond that its events go to the room as before. What the room has no quota for stays spooled,
  and the rest pass it. Strangers' events are never spooled, nor are our own, which may show that we have lost a disk, nor those that [keep readers out](who-reads.md) while they are pending.

## What failed

**Giving the room the oldest events at once.** The first version did so whenever nothing was near. But in the first seconds only a few origins have pushed, so
the oldest few hundred span the whole gap. The room walked back from each, and its requests took the cores from the pushes that would have brought the same.
The room now gets nothing from afar for half a second, and for five seconds after each sign that queues are being pushed.

| `falls-behind`, seed 1: 15,000 events missed | level after | CPU for each event | peak memory | slowest answer |
|---|---|---|---|---|
| 0def56d0 | 107 s | 2,974 µs | 751 MiB | 13 s |
| the first version | 32 s | 1,912 µs | 415 MiB | 1.8 s |
| with that wait | 8.8 s | 529 µs | 202 MiB | 0.49 s |

These are single runs, with data on tmpfs, on three cores of a busy machine.

**Counting the room as behind after every page.** That puts off the search for missing parents, which is right while they are being pushed. We then cut off 40 of the 200
origins for 40 s from the return. Their events were fetched only in the pauses, and in half a minute the timeline gained 9 s on the room. Now a page counts only if most of it
went into the graph, or queues are still coming. The same run was level after 36 s, in 178 MiB, before those origins were back.

**Going on past a page that the room took in part.** The first test to fill a server's share of the spool showed it. Later events used up the room's quota, and the spool
then gave up 34 events at each retry. A page of which anything was taken is now offered again from its first refusal.

**A hundred generations under partial state.** A newcomer's events wait a few seconds for their senders' member events. Those in the spool began that wait only afterwards,
so the waits added up. A newcomer's room is now given a thousand generations.

## Pulls

These were changed together, and not measured apart.

- A pull goes on while it flows, though the wait for a peer's heads has ended. Witnesses have the first turns. A source that others have overtaken finds our place anew.
- A server remembers where each other server's latest event is in its log. So it can tell one that has restarted that a gap of any length has nothing of its own.
  In `away-mixed-120` sends were free after 1.5 s, where they had waited 17 s. A plain peer cannot tell, so among those they wait until the room is level, for 30 s at most.

## Telling the peers

Synapse waits ten minutes or more before it tries a server again, unless it gets a signed request from it. So at a start each server of a room with a head over a minute old is sent
an empty transaction, 25 a second. That needs no record of when we stopped, and costs a silent room one needless request for each peer. It has not been tried against Synapse,
and nobody is greeted after a pause or a partition.

## What it costs

Without link-time optimization, with data on disk and a modelled `fsync` of 1 ms. Up to five runs shared three cores, on a machine that the test suites kept full, so the times are upper bounds.
Every run kept every promise that it tried.

| | missed | seeds | level after, s | µs for each event | peak MiB | slowest answer, s |
|---|---|---|---|---|---|---|
| `falls-behind`, cut to 30 s | 9,000 | 39031, 39032 | 7.5, 9.6 | 629, 703 | 164, 165 | 0.5, 0.7 |
| `away-plain-120` | 36,000 | 39121 to 39123 | 20, 28, 27 | 410, 499, 529 | 180, 180, 172 | 1.1, 1.2, 0.7 |
| `away-plain-360` | 108,000 | 39361 to 39363 | 36, 66, 70 | 444, 498, 536 | 187, 188, 182 | 0.8, 1.0, 1.1 |
| `away-mixed-120` | 36,000 | 39221 to 39223 | 28, 51, 24 | 632, 801, 670 | 179, 190, 178 | 1.0, 1.3, 1.1 |
| `away-among-plain-peers` | 36,000 | 39001 | 18 | 491 | 186 | 0.7 |
| `away-beside-wade-peers` | 30,000 | 39002 | 38 | 720 | 183 | **3.8** |

An event of the shortest gap costs 1.35 times one of the longest on average, and 1.58 times between the extreme runs. The start and its 200 connections are spread over fewer events.
The answer that took 3.8 s was not traced.

After the last changes above, on five cores of a full machine:

| | seeds | level after, s | µs for each event | peak MiB | slowest answer, s |
|---|---|---|---|---|---|
| `away-plain-120`, cut to 30 s | 62034 to 62036 | 7.2, 8.6, 11 | 608, 689, 646 | 169, 164, 172 | 0.3, 0.8, **2.3** |
| `away-plain-120` | 62121 to 62123 | 16, 37, 55 | 304, 436, 461 | 185, 183, 178 | 0.9, 0.9, 1.3 |
| `away-plain-360` | 62361 to 62363 | 63, 73, 58 | 437, 496, 445 | 191, 191, 193 | 1.5, 1.6, 1.9 |
| `away-mixed-120` | 62221 to 62223 | 32, 25, 24 | 674, 586, 651 | 188, 183, 180 | 1.2, 1.3, 1.0 |

Each kept every promise that it tried, and the ratio is now 1.41 on average. The three mixed seeds were first run at once, beside the tests of floods. The servers that we looked at had 0.3 cores each,
and no run was level after three minutes, so we stopped them and ran each alone.

The floor is an event that is pulled in order, at about 150 µs on quiet cores. Here it is also written to the spool and parsed a second time. In the run of 8.8 s above,
the spool was emptied at 4,500 events a second and 300 µs each, a client's sync included, and the first five seconds went in waiting for the origins to try again.

## A flood on PostgreSQL

When 24 members pushed events of 63 kB into the spool, a server on PostgreSQL grew by more than the 200 MiB that the test allows. Each row is one or two runs of a debug build.

| | growth, MiB | slowest honest send |
|---|---|---|
| at first | 208 | 0.3 s |
| a page of the spool is bounded by bytes too, which was the wrong guess | 205 | 0.3 s |
| the row cache keeps no event of over 16 KiB | 145, 146 | 5 and 6 s |
| it keeps the latest 128 of them | 177 | 6 s |
| the latest 448 | 166 | 0.7 s |
| the latest 576 | 178 | 0.7 s |

The row cache had a further copy of every stored event. But a miss reads sixteen neighbours, so keeping none stalled the writer. We first kept 512 (`8305ba04`), which treated the symptom.

The cause was that the writer read a pending event from the store whenever the room's cache had dropped it, though that event was in memory. Now a pending event keeps its stored form, in the same
memory, and the row cache keeps no large events. One run on a busy machine grew by 140 MiB near the heads and by 165 MiB through the spool, and its slowest sends took 0.2 and 0.3 s.
The honest peer heard a message after 4 s at worst, of 5 that are allowed, and that is not traced.

The flood is still passed on, a few events in each comparison of heads. They are acknowledged events without children, and nothing tells them from an honest server's whose parents are lost.
That also made the test endless on a busy machine, since a puppet parsed all that it had been pushed for each request.

Keeping no large events had a cost that we missed at first. Each miss still read sixteen neighbours, a megabyte, and threw them away. While members asked for a chain of a hundred such events,
an honest send waited 1 s in some runs. The row cache now notes which events were too large, and reads those alone. In eight runs the slowest send then took 51 to 253 ms.
One more run of the flood, on quieter cores, grew by 84 and 145 MiB.
