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
