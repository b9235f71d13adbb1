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
measured against it, in [docs/performance.md](../docs/performance.md).

## What failed

The referee flattered the baseline. It has no network delay, its live messages all descend from the join, and it does
not wait for a third server to show our message. There the baseline spoke within 0.1 s. In the lab it took 15 to 114 s.

## Whether it still stands

Yes. [docs/design.md](../docs/design.md) has the definitions and the goals.
