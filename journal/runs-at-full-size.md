# What the promises come to at full size

## The questions

Each needs more cores than one machine has. They were written down before the runs.

| | why one machine cannot answer it | machines of 8 cores |
|---|---|---|
| Does `storm` at `d993fb32` hide messages, and where does a newcomer's time go? The [last run](the-storm.md#on-twenty-machines) had changes that are gone, and broke `saved`. Seed 61001, as then. | Seventy servers of two cores each are bound by CPU. `storm-small` has too few peers to load a delegate. | 20 |
| Do a thousand real servers still keep the five promises? `peak-1000` last ran on `736b8f4`, before rulings 16 to 25. Seed 65001. | `peak-300` fills 32 cores, and its p99 of 4.9 s may be the machine's. | 30 |
| Do three storms keep every promise on the released profile, once more members carry a newcomer's first events? Seeds 66001 to 66003. | As above. | 20 |
| Does `peak-1000` reach full state in time once [the walk below the join](#why-full-state-took-twelve-minutes) is made only once, and do its clients' states then add up? Seed 65001 again. | No small scenario has shown the collapse. | 30 |
| Do 2,400 real servers keep the five promises through a storm and the loss of a tenth? `riverbend` has never run. Seed 68001, once `peak-1000` holds. | It needs 530 GiB, and makes 720,000 deliveries a second. At the cost of `full-rate-300` that is 56 machines, and at that of `peak-1000` it is 170. | 120 |

The storm's answer is in [its own entry](the-storm.md).

## A thousand servers

| `peak-1000`, seed 65001, `d993fb32` without link-time optimization | |
|---|---|
| `saved`, `partial`, `order` | kept, over 91 million copies |
| `join` | **broken.** Three of ten were heard after 3.0 to 3.4 s. Full state took 15 to 48 s for five, and 114, 202, 358, 495 and 712 s for the rest |
| `converge` | **broken** for the slowest newcomer's client, whose syncs lacked one change of membership |
| visible everywhere | 90 s median, 394 s at p99 |
| a founder's memory; CPU for a delivery | 192 MiB, against 101 on `736b8f4`; 716 µs |

The machines were 32 to 84% busy. The residents' sends took 16 s at p99 before anybody joined, probably because a thousand cold servers survey each other's keys.

That client's syncs came every 0.1 s until the lab stopped it, when the time for settling had run out. Its server was then 44 s of events short of the change, and was audited two minutes later.
So the record shows a server that was behind, and no wrong answer.

### Why full state took twelve minutes

Every newcomer had stored the state within a minute. The slow ones then spent a core on authorizing their logs again.

**A wrong guess:** that the pass was sent back to its start again and again, since each correction of a told state can do that. A profile with many reads from disk seemed to agree, and we planned to put such restarts off.
A small scenario with slow links and a partition showed none, and was full within 3 s of having the state.

What settled it was a copy of the slowest newcomer's database, run by itself. It never started over. In 90 s it did not finish one pass, and 88% of that pass was `Predecessors::of`.

Servers that lagged went on making events that were shallower than the join, by up to 1,279. The newcomer is owed those, so it had thousands of events *below its join*, and 3,422 told states.
Such an event is never a head. To find the heads that a new event supersedes, the engine looks through it to its parents, and so on. Thousands of later events each cited one, and each walked nearly all of them.
The same walk is made when an event first arrives, so it also kept the newcomer behind.

| on that database, busy machine | rows passed | in |
|---|---|---|
| each event walks | 3,000 | 14 s |
| an event below the join is looked through once | 42,000, which is all | 23 s |

The heads now remember which of those events have been looked through. They forget it whenever an event that is already in the graph can become a head again.
Rejected events and outsiders' are still walked each time, since their verdicts can change, and nothing honest makes long chains of them.

**Not to look through them at all** would be simpler. But a parent that comes late can be a head behind such an event, and tips are removed by the same walk.

### The same seed again

At `c188f5d9`, `peak-1000` kept all five promises, on other machines. That build also has the storm's changes and the mended leak of statuses, so the walk's share of the gain is known only from the database above.

| | `d993fb32` | `c188f5d9` |
|---|---|---|
| time to speak, worst | 3.41 s | 2.96 s |
| full state, median and worst | 48, 712 s | 16, 43 s |
| visible everywhere, median and p99 | 90, 394 s | 1.8, 49 s |
| memory of the worst server | 576 MiB | 286 MiB |
| CPU for a delivery | 716 µs | 729 µs |

## The whole room

**`riverbend` has no verdict.** All 120 machines were at 100%, and we stopped it after four minutes of load, at `c188f5d9`. By then all fifty newcomers had joined and sent, some after over 10 s, and none had stored the state.
The room made 260 events a second, of 302. All 2,450 processes were running, at 271 MiB in the median and 668 at most. Servers logged 1,681 times that peers lacked what a delegate had reported as delivered, probably because those peers were behind.

**The wrong guess** was that a delivery gets as cheap at 300 a second as it is among 300 servers, which is 275 µs. Among a thousand it had just cost 729 µs, which calls for 170 machines. The run measured the machines, and used 600,000 core-seconds for that.
The cost of a delivery and of the survey of keys must come down on one machine before another try. Machine 0 also wants 25 GiB of disk for the histories, and we ran it with `--budget ignore`.
