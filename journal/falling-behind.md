# A server that is behind must get cheaper for each event

## The problem

A server falls behind when it joins, when a partition heals, or when its room is too busy. If each event then costs it more
than a live one, it never recovers. The scenarios `raid`, `deep-fork` and `overload` each show one of these.

## The choice

There is no one mechanism. We profile a server that is behind, and remove whatever grows with its lag.

### A newcomer in a raid

In a raid cut down to 30 s, at the full rate and with one newcomer, the newcomer showed messages up to 12 s late. It had
full state only when the raid was over. Four costs grew with its lag, and fed each other:

| | share of its CPU | now |
|---|---|---|
| Its [merges](merging-deep-forks.md) began from nothing each time. | 30% | They cost what is new. |
| A pending event was looked at again for each of its ten parents. | 15% | It is woken by the last. |
| Every comparison of heads pulled up to 2,000 events that were already pending. | 5% | We pull only if something has failed to arrive. |
| A hundred states at the join's boundary were put together in turn, each waiting for a slow writer. | none, but 14 s | 32 share each turn. |

| on five cores of a loaded machine | full state | visible everywhere, p99 | the newcomer's CPU |
|---|---|---|---|
| before, two runs | 31 and 37 s | 25 s in the first | 26 and 27 s |
| after, one run | 5.7 s | 1.5 s | 12 s |

The four were changed together, so the shares are from a profile and not from separate runs. On quiet machines the newcomers
had kept up even before. The spiral needs a server that is short of CPU for a few seconds, as a real one often is.

That was not all of it. With three newcomers at once on shared cores, two of them added only 250 events a second to the graph, of 600 that
came, and were 5 s behind when the raid ended. A turn of the writer looked once at each event that was ready, and went on only if it
had time left. But an event that waits needs about three looks, so the new arrivals used up each turn. A turn now takes five steps for each
event that is ready. It lasts longer, and the senders wait for it, which costs us nothing. In the same setting the newcomers
then caught up within 4 s of their joins in one run, and 6 s in another.

### A backlog

A peer found each page of a [pull](repair.md) by tracing back the events that the asker had named. That costs as many events as
the asker has from *after* its gap, which was a fifth of all CPU in `deep-fork` and a quarter in `overload`. The asker, in turn,
waited for each page, and only then asked for the next.

| option | |
|---|---|
| Go on from a position in the peer's log | Built first: "repair: go on from where the last page ended". It suits a fork. In an overloaded room most of each page has come from other neighbours, so the pull gave up and the peer traced again. The room kept 50% of its throughput. |
| Never drop a slow reader of a stream | Not built. Each of six neighbours would read every event from its disk and send it. |
| **List the log, and let the asker choose** | Each answer names the next 500 events, and the next request says which of them the asker lacks. It is sent while the last page is being taken. Each event is read, sent and checked once. |

A stream that leaves out a backlog now says where that begins, so a neighbour is never traced for. Only a new peer still is.

### A healed partition

In `deep-fork` the backlog of 11,000 events takes 3 s to come in, and yet messages were up to 9 s late. The logs showed where the rest went:

| | on the server that was alone | now |
|---|---|---|
| Between two pages the others had time to resolve the part of the fork that they had, and so signed merges with it. Everybody had to repeat each of those. | 90 resolutions, 7 s | A room that is taking a backlog stays on its own side once a resolution has been costly, for 30 s at most. That left 11. |
| A pull ended at the heads that the peer had named. What it had made since came by push, behind a second copy of the whole backlog. | up to 3 s | A pull goes on to the end of the peer's log, and copies are acknowledged without being checked again. |
| Every 2 s, and after any page that pushes had brought first, another peer had the turn. It first had to trace our events. | 2.2 s | A turn is 10 s, and such a page counts as progress. One such pause of 1.1 s remained, which we did not explain. |

The three were changed together. On one machine the longest stall went from 8.3 s to between 6.1 and 7.1 s. On two it stayed at 9.1 s.

### A room that knows that it is behind

A room is *behind* for a few seconds after it has taken 200 ms over a batch of 50 events or more, and between the pages of a
backlog. Then it puts off whatever would make more work, for five minutes at most:

- It keeps its neighbours, and pulls from nobody else. A new one would have to trace.
- It asks for no missing parent, and shows no message [past one](never-kept-waiting.md). The parent is in the queue.
- It merges no fork with a dummy event.

## What failed

**A lull was taken for the end of the overload.** When its peers are slow too, a server gets no large batch for a few seconds.
It then asked for thousands of parents, 256 at a time, which slowed its peers further. After 80 s of overload the lab ran out
of sockets. Now a room stays behind for half as long as it has been, up to 30 s. With 36 servers on five cores, the lab's
sockets stayed at 4,000 where they had passed 18,000, and 16 requests for events were refused where over 5,000 had been.

**Messages passed a backlog that was still arriving,** and their senders' earlier ones then never reached a sync: more than
one message in a hundred in `deep-fork`. That is why the pages of a backlog count as being behind.

I first gave the long wait to the older and milder sign of [strain](gossip.md#what-failed), a batch of 17 ms. A healthy
server in a busy room is strained all the time, so a healed partition would have stayed apart for five minutes.

## Whether it still stands

In part.

**`raid`** has kept every promise on five seeds in a row, on three machines of 8 cores and a draft of `af12990`. The margin is small. Three newcomers that join at
once and share their cores still fall over 3 s behind for a moment.

**`deep-fork`** has the right state everywhere 6 to 9 s after the heal, and its longest stall is as long. The goal of 1 s would take 11,000 events a second
on two cores, and we take 2,000 to 4,000. In one run of six, 672 messages were passed just after the pull had ended, and stayed out of a sync. We had not seen
that in the runs just before these changes, and have not traced it. Over a slow link the origin's second copy of the backlog would still hold up its live messages.

**`overload` has not passed.** Sixty servers on eight cores stay level at 420 events a second, and at 570 they keep 89% of their
throughput. Twice the level rate for two minutes can be cleared in one more only if a room that is behind goes 1.4 times as
fast as a level one, and it goes about 1.15 times as fast. In the first full run that outlasted the surge, 167,584 of
7 million deliveries were still outstanding seven minutes after it. In a later run it was 336,545, and the last of them came at
only 600 a second though the cores were full. That is not traced. The rest of what is known to be wrong:

- A server that keeps up, among others that do not, still shows messages past missing ones. The check counts each message that
  it so leaves out of a sync as never delivered. In a cut-down run that made "level again" 74 s, where the last late message
  came after 23 s.
- A user who had come and gone more than four times within the lag made a merge resolve the whole conflict. That is [mended](#overload-reaches-a-verdict-when-cut-down).
- A send waits for the writer's whole turn, which on a starved server can be seconds.

## Overload, with the spool

It still fails (W154). These were changed, and none was measured alone:

- A stream's copies are remembered for 56,000 events or more, and a later one is found in the store before its signature is checked.
- A neighbour's log is not listed if we have its heads by the time of its turn.
- A read of the store that ends starts the next, where a semaphore needed two threads to wake first.

**Having a neighbour find our place anew, in place of listing its log, failed.** With 40 servers on six cores such traces were 11% of all CPU, and some answers took 15 s.
Witnesses were asked first, and they are the busiest servers. Neighbours list their logs again.

One run followed, of sixty servers on six cores of a full machine, with the surge scaled to 698 a second (seed 39401). We stopped it, without a verdict, five minutes after the surge.
One server had taken 621 MiB, and sends were still being retried: the busiest server had refused 66,000 attempts and dropped 22,000. With an equal share of the cores it has
a fifth of all sends, and our guess is that their retries then keep it down. To shed those before they cost a read is the next thing to try.

On five cores (seed 76002) 12 to 15% of all CPU went in reading the standings of new events back from SQLite. A room that is behind makes large commits, which are flushed at once,
and each event is then looked up by its ten children. So 2 MiB of such short records are now cached on SQLite too.

One cost still grows with the lag. Servers that are all short of CPU trace each other's events for pulls, which took 23% of their CPU in a starved `away-mixed-120`. In a starved raid, tracing took over half.

## Overload reaches a verdict when cut down

Forty servers on five cores of a busy machine took a surge of 660 a second for 45 s (seed 83002, `e82b1ed2`). The room kept 85% of its throughput, in 280 MiB at most, and was level after 88 s.
The busiest server's sends took up to 41 s, and a message in the side room 4.3 s. So `join` broke, and the other promises held.

A delivery took 460 µs. To be level within a minute, the full scenario needs 38,500 deliveries a second from about seven cores, which is 190 µs each. Most of the profile is flat, and its largest
parts are misses of the processor's cache, in the allocator and in our own caches. The busiest server has a fifth of the sends and a fortieth of the CPU, and the sends alone take most of that.

| what grew with the lag | share of all CPU | now |
|---|---|---|
| Whole conflicts were resolved. By the code, that follows from a user with over four changes on one branch, since each subset of those was replayed. | 6%, and 12% after the surge | An auth chain that has a version has all that it cites. So a line of n versions needs n replays, and up to 128 are made. |
| The writer puts peers' events off for its own users, and streams and pulls went on bringing more. | 18% of the busiest server's went in checking them | They wait until the writer's queue is short, for 10 s at most. |
| Tracing a peer's events for a pull | 2% | Left. The push to a plain peer also traces again for each page, but showed in no profile. |

Neither change has been measured in an overload, and together they cannot close that gap.

## The full-size storm

On 32 cores one clump of ten newcomers no longer collapses, but two of them were heard after over 3 s. There the lab plays 17,000 handshakes on the servers' own cores, and there are only six founders to delegate to.
So one machine cannot say whether that is the server or the lab, nor whether fifty newcomers, whose resyncs overlap at two residents, stay under 512 MiB. That takes 70 servers with two cores each and the stand-ins: twenty machines of eight cores.
The seed, chosen beforehand, is 61001. The next two follow only if all fifty speak in time.

It ran once, at `953d20dd` without link-time optimization. The seed put all five clumps within 15 s, and 30 of the joins at one resident.

| | median | worst |
|---|---|---|
| the join returns | 1.5 s | 2.7 s |
| heard | 4.2 s; 39 of 50 took over 3 s | 5.9 s |
| first screen | 10.6 s | 21.0 s |
| full state | 176 s | 189 s |
| memory | 312 MiB | 432 MiB |

**Nobody was killed, and `join` is broken.** The other four promises held. The verdict came four minutes after the load's end. No machine was over 62% busy on average, so the lab's cores are no longer the likely cause.

Full state now waits for the resident's uplink. The twenty newcomers of one resident were full after about 70 s. Those of the other got under three chunks a second each, with none waiting to be checked,
while it sent 1,833 MB at its full 100 Mbit/s. The median newcomer sent 71 MB in all. A resident names as seeders only its last five askers, who in a clump have no more chunks than the next has, and the eighteen other founders serve none.
That is our reading of the logs, and has not been tested. Why newcomers are heard late is not traced. The same full uplink carries the delegations and the first pages, and 34 newcomers logged that their resident was silent.
[What came of that](the-storm.md) has its own page.
