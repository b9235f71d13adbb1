# The job and its target

Someone on a small server wants to say something in the Riverbend Commons' busiest room: 2,400
servers, 180,000 members, 400,000 state events, 300 messages a second. Today they wait up to twenty
minutes. We promise three seconds and aim for one, and the state must never end up wrong.
[docs/design.md](../docs/design.md) has the exact definitions.

## How we know where the time goes

A *referee*, written from the specification apart from Wade, generates that room, plays its 2,400
servers on loopback and checks every answer. Before any of Wade existed it gave these figures:

| | join | speak | full state | takes in |
|---|---|---|---|---|
| Synapse 1.163, silent room | 0.3 s | 0.9 s | 749 to 776 s | |
| Synapse 1.163, 2 messages a second from the join on | 0.3 s | 1,206 s | 1,206 s | 15 to 20 a second |
| Conduit 0.10, no partial state | 375 s | 380 s | with the join | 8 a second |

The tempting reading of the problem is "make `/join` fast". It is fast already. What fails is all
that follows: Synapse showed 15 of 2,413 messages during its resync, and could not keep up with a
fifteenth of this room's traffic afterwards. So the number we chase includes hearing a stranger and
being heard by one, at peak, and the design starts from the cost of one event, not from the join.

## The floors

- 400,000 signatures, checked strictly one at a time, are 19 core-seconds. That cannot fit in 3 s on
  two cores and is nothing in 10 minutes. So the user must speak *before* the state is checked, and
  everything accepted meanwhile must be open to revision.
- Resolving this room's whole state takes ruma about 0.8 s, and at peak nearly every event is a
  merge. So a merge must cost what differs, not what is there.
- A disk syncs a few thousand times a second for one process, and 24 times a second each for a
  thousand. So events must share commits.
