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

## The runs

On five crowded cores, with the window alone and a reach of ten generations, `starved-newcomer` (seed 78001) had between 800 and 2,500 pending events for the three minutes, where it had had 12,400.
Its private memory was 206 MiB for 215, and it had full state after 82 s for 60. Pending events were not sampled in the runs below.

Those had a quiet machine each, on seeds 78001 to 78003, which were chosen beforehand. *Before* is the server of `3f5e842b`. *Between* has the first window, with much other work of the same day.
*After* has the window as it is, and also [serves our users on threads of their own](users-go-first.md). So no row is the window's gain alone.

| `starved` | sends, p99, s | level after, s | µs for each event | peak MiB | `join` kept |
|---|---|---|---|---|---|
| before | 4.5, 3.9, 4.6 | 7, 11, 10 | 827, 929, 903 | 334, 356, 361 | never |
| between | 7.1, 7.3, 7.9 | 54, 14, 9 | 1,437, 950, 878 | 414, 357, 339 | never |
| after | 1.3, 1.2, 0.9 | 31, 20, 40 | 1,263, 1,076, 1,331 | 371, 390, 367 | three times |

| `starved-newcomer` | sends, p99, s | level after, s | µs for each event | peak MiB | full state, s | `join` kept |
|---|---|---|---|---|---|---|
| before | 2.8, 1.7, 10.1 | 14, 11, 14 | 982, 838, 943 | 287, 290, 300 | 82, 48, 43 | twice |
| between | 3.7, 3.3, 4.3 | 13, 8, 7 | 947, 846, 810 | 315, 279, 278 | 93, 94, 88 | never |
| after | 2.1, 4.1, 2.1 | 11, 19, 14 | 891, 1,070, 950 | 288, 329, 304 | 104, 122, 129 | twice |

| `late-surprise` | visible everywhere, p99, s | peak MiB | full state, s | `join` kept |
|---|---|---|---|---|
| before | 1.4, 277, 1.8 | 387, 710, 399 | 127, 414, 145 | once |
| between | 3.5, 3.8, 2.6 | 420, 402, 424 | 142, 131, 131 | never |
| after | 2.4, 2.2, 3.0 | 429, 450, 465 | 156, 134, 159 | never |

No other promise broke in any of these.

- **The window bounds pending events, and no gain in memory or CPU shows here.** Pending events were a small part of both. Its worth is in the case that runs away, as `late-surprise` did once before and in none of six runs since. That is too few runs to be sure.
- **The sends' gain is that of the users' threads.** In the middle rows they were slower than before, and we did not find out whose change did that.
- **With full state an event now costs a third more, and the server is level later.** That is not traced. Our guess is that sends which go out sooner share fewer transactions, of which each takes 2,400.
- **A starved newcomer is full later,** since its events give way to the resync later and the resync's threads yield.
- **`overload` is not mended.** On eight cores, *between* kept 57% of its throughput in 352 MiB, and was not level when it was audited (seed 78001). It broke `join`, `converge` and `order`: three clients' syncs did not add up, and one was shown two joins out of order.
  Its other two seeds had 1.6 and 2.3 million deliveries outstanding after five minutes, and *before* had 0.9 and 1.5 million on two. [Two of those four reached a verdict](the-storm-in-three-seconds.md#at-the-limits). *After* has not played it.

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
