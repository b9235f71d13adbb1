# A server follows a tombstone for the users who have agreed

## The problem

An upgrade carries no members over. Each must notice the tombstone and click, many never do, and those who do all join through one small server at once.
That server allowed a room 200 joins a minute, so at ten a second it would have refused most after the first half minute.

## Admitting them

An address's first join to a room is an [arrival](many-rooms.md#joins), which does not count against the room's rate. There is room for 2,400.

I also weighed having the resident refer joiners to newcomers that are already full. Anybody can be such a newcomer, under any number of names, and would then choose what honest servers first believe of the room.
That is a gain for strangers, so it is not built. Newcomers already serve the next ones the state's chunks, which need no trust: of 1,047 in the run below, the resident gave 18.

`moving-day-200` ran once, on `d8dbd7d2` with seed 99403 and 80 cores. Its 200 joins just fit the old limit.

| | |
|---|---|
| time to converse | 1.59 s at the median and 2.79 s at p99 |
| late | one first screen, at 3.17 s, so `join` is broken. Its fourth page took 1.2 s |
| full state | 4.8 s at the median, and 7.4 s at worst |
| the resident | 0.44 cores and 19 Mbit/s |

I had expected the resident's uplink to break first, and it was a fifth full. The cost is among the newcomers, 2.3 s of CPU each, and grows with the square of their number:
41,008 requests for keys and 28,833 transactions. Another 26,774 asked for a state and got 404, mostly in cross-checks, which treat a sender that came later like a witness that has failed, and keep asking it.
On four cores, 60 joiners at that rate only measured the machine.

## Following

A user agrees by the account data `org.riverbendcommons.follow_upgrades`, or the operator agrees for all by `rooms.follow_upgrades`. It is off otherwise, because a join shows the user to a new set of servers.

| question | options | choice |
|---|---|---|
| What survives a restart? | A table of moves that are owed; or nothing | Nothing. A recent tombstone, a user who is in the old room and one who has no membership of the new say all that the table would. A leave or a ban outlasts forgetting and purging, so nobody is put back. |
| For how long? | For good; or a week | A week. Otherwise each start would ask dead servers about every old upgrade, and agreeing would drag a user into rooms that they had passed over for years. |
| How fast? | The resident's word; or a draw | A draw, which needs no extension. A server waits up to a second for each of the old room's servers, since Synapse admits one join a second. It then spaces its users so that all together make ten a second. |
| Into which room? | See below | One that names the old room, or that the tombstone's sender has made. |

The last is the hard one. I had assumed that we could read the new room's create event before joining. No standard request shows it to an outsider: a template has only its ID, and a summary leaves the predecessor out.
So the first user joins on the word of the tombstone's sender, and only through that sender's server. If the room then proves unrelated, that user leaves at once, and no other goes.
The join names the tombstone, so that we can tell it after a crash from one that the user made.

An admin can therefore make one agreeing user of each server visit a room of their choice for a moment. They can also upgrade again and again, so at most 256 upgrades a week are followed for a user.

## What is left

- An extension could show the create event beforehand. In room version 12 it would prove itself by the room's ID.
- The full row, of 1,000 servers, has not been run. Nor has following been run among more than two servers.
- Joins are admitted by counts, and not by the measured uplink.
- A user who agrees after the upgrade, or is invited late, may wait up to an hour for the next look.
