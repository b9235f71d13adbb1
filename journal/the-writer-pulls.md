# The writer pulls

## The problem

A server that was short of CPU fell behind for minutes, and its memory grew with its lag. A reading of the code found three causes: the spool's feeder never asked whether the room
had time, "behind" measured progress and not backlog, and a push was acknowledged once it was merely pending.

To show them the lab has the fault `starve` again. It reads the server's CPU time every 10 ms, and stops it until that is a fifth of the clock's.
[The earlier one](starved-servers.md) stopped it by the clock alone, which on a busy machine left it far less.

| at `3f5e842b`, seed 78001, one run each | most pending events | what else |
|---|---|---|
| full state, among 200 plain servers | 0 | It keeps up, with 0.19 cores. So the scenario has 2,400. |
| `starved`: full state, among 2,400 | 1,200 | It is 128 s behind at the end, all of it in the spool. |
| `starved-newcomer` | 12,400 | They grow as fast as the room speaks, and stay for 90 s after full state. |

So our first guess, the feeder, was not what these runs show. Under full state the heads keep moving, and the feeder goes beyond its reach only when they stand still.
A test with a withheld parent shows that. The newcomer's events came in by the front door: its reach is a thousand generations, which is 12,000 events.

## The options

| | |
|---|---|
| A strict window, with credit back only when an event is applied | Not built. A healthy server must show messages past a parent that a peer withholds for a minute, and they are pending meanwhile. Its timeline would stop after 7 s. One member's orphans would stop it for good. |
| Move events that wait back to the disk | Not built. A pending event holds readers, is a tip, and may be shown early, and each of those would need a second form. |
| Credit whenever the writer is idle, or is busy for under a third of the time | Not built. A starved newcomer's time goes in the resync and in fetching senders' member events, so its writer can be idle while the backlog grows. |
| **A window that binds only while the room is short** | Chosen. |

A room is short if its writer or a page of its spool is slow, as before. The new sign is a probe that sleeps in steps of 10 ms for half a second, and adds up the steps that took over 35 ms.
It sees a container's limit, a host that takes the cores, and async threads that are full. It runs only while the window is full or pages are large, so a room that keeps up pays nothing.

Without credit a newcomer's reach shrinks to the hundred generations of any other room. The shallowest event that it lacks is at most one past its heads, so that is always within reach or searched for.
False depths can defeat that argument, which is why 16 other events still go in every 1.5 s.

## What failed

**A reach of ten generations without credit.** In `late-surprise` the forged bans, which need no credit, fill the window by themselves. With 0.9 cores, side by side, the newcomer was 108 s behind
where the earlier build's was 55, and had up to 7,300 pending events for 1,300. Our reading is that its pages were too small to be slow, so that it stopped counting as short, took a thousand generations and searched from the far end.
That build had others' changes too.

**Counting each slow page as being behind,** as a slow batch of gossip does. That would have spared a starved room the 5% that it spends on showing messages early. No gain showed,
and such a room stays behind for up to 30 s, in which it searches for no parent at all. So it was taken out.

**A `let` in a chain of conditions took only half of its expression,** so a short room began to spool only after 2 s. We found that because a test passed with its fix taken out.

**The lab stopped the server for seconds** whenever it had been slow to stop it. A stop now lasts 0.2 s at most, and the debt is carried over.

## Where we left the plan

- **A Wade peer gets no 429 for a short room.** A released one takes two minutes of those for a transaction that we cannot digest, and puts events aside. Its push waits for the writer, and what is beyond reach is spooled.
- **A stream is still read without credit,** and its events are sorted like a push. They are the parents of what plain servers have pushed, which would otherwise be searched for.
- **A newcomer gives way to its resync only when it is 800 generations behind,** and no longer after 5 s. In a storm, three newcomers whose hosts took a third of their time showed messages 10 to 30 s late for their whole resync.
  That this rule was the cause is a guess.

## What it has replaced, and what not

`Strain`, `is_room_slow` with its count of overdue transactions, and the feeder's own limit for a newcomer are gone. Pushes, streams, pulls, the searches and the reading of the present now ask the room.

| stays | because |
|---|---|
| the feeder's signs and patience, `Backlogs`, and `Lag` | They put off searches while a backlog is flowing in after an outage, on a server that is not short. |
| `Overload` | It does the same for a healthy server's streams at the peak. |
| `Gain` | It ends a reading whose witness or link is slow, which no sign here shows. |
| the surcharges on pending changes of state | They bound a member's flood on a server that is not short. |

The backlog of ruling 39 cannot be the one measure. It counts only witnesses' events, so that no member can hold up a change, and it is empty under partial state.
