# A newcomer that is short of CPU must not fall further behind

## The problem

In a full-size storm six of fifty newcomers were killed at 1 GiB before they had the state (W154). They were those that had
only one core for a while. `lone-join` with its newcomer on one core, now the scenario `one-core-join`, shows the same.

A profile of 0def56d0 (seed 51001, 150 s, never full, 671 MiB) has no single culprit, but it has a shape:

| | share of the core |
|---|---|
| adding events to the graph, which is the work | 1.3% |
| the rest of the writer: looking at pending events again, showing them early, ordering their rows | 52% |
| of which reads from SQLite that the writer's caches were meant to spare | about 15% |
| of which `FairList::insert`, which built a hash map for each waiting tip | 7% |
| cold connections and requests for single member events | 9% |
| the resync's own threads | 1% |

Nearly every message lacks its sender's member event. That was asked of the sender's server, mostly on a new connection, and
each earlier membership behind it took another request and another turn of the writer. In a busy room every later event descends
from the one that waits, so the graph moves at the pace of the slowest of these. Once it stood still, every message took the dear
way: stored, shown early, looked at about eight times. The resync yielded to all of that for a minute.

## What we tried

All on six cores of a busy machine, with data on tmpfs and the newcomer under `perf`. Each figure is one run.

| | one core, seed 51001: full state | a raid of one minute, seed 52001: full state of its two newcomers |
|---|---|---|
| 0def56d0 | not in 150 s, 671 MiB | |
| batches, and no map in `FairList::insert` | 46 s, 277 MiB | 88 and 51 s, both only after the raid; 358 MiB |
| and the writer's shares, caches, heads and memo | | 25 and 17 s, during the raid; 289 MiB |

## The choice

- **Member events come in batches** from any Wade server in the room, with their earlier memberships. The slower we are, the larger
  a batch becomes. The servers take turns of 10 s: by arithmetic, 25 newcomers would ask two residents for 50 Mbit/s. A batch's
  timeout grows with the time that *our* room takes. My first version went by the last answer's time, which a slow peer could have stretched.
- **From a plain server**, a sender's earlier memberships are followed in the task that fetched the first, while many events are missing.
- **Shares of the writer.** Peers' events have 60 ms of a turn while one of our users or the resync waits. A re-authorization has as long as
  the rest of the last turn took. I considered separate queues with turns of their own, and dropped that: the resync's next batch
  arrives just after the commit, so its queue is empty whenever the writer looks.
- **Woken events go before new ones.** With one queue, an event that had overtaken its parent went to the back, and all its descendants then
  had to wait too. That only mattered once turns could leave a queue behind.
- **The writer's caches grow with what is pending**, and there is one for rows of the log.
- **Heads are resolved once a turn** for memberships that conflict with nothing. The prototype did that for all state. Levels, join rules and
  a server's last member still take effect at once, since they decide soft failure and which heads are set aside, and they are rare.
  `doubtful_heads` looked up every head's server in every head's state. It now reads each node of the trie once for all of them: for 128 of each, under 2,600 nodes in place of 16,384 look-ups.
  Only a head whose server some states lack is still authorized against each of those.
- **The writer keeps its memo**, for eight allowances of reads. At first it was also dropped after a resolution that ran out. A long chain of power levels
  then sent every merge to the background, one at a time, and in `late-surprise` the graph fell 87 s behind.
- **The resync yields for 5 s**, by when the user has spoken. Packing a snapshot still yields for a minute, since a resident has joins to answer.

## Among plain peers it is not enough

`late-surprise` (seed 53001, the same busy cores) has nobody to ask for batches. With the batches and the writer's changes, one newcomer was killed at 1 GiB
after about 190 s. Profiles showed three costs that had nothing to do with the resync:

| | share of its CPU | now |
|---|---|---|
| The record of our user's message was read from disk twice for each of 2,400 destinations. | 33% at first | It is read once for the message. |
| Each fetched answer sorted all fetched events, to find some to shelve. | 70% at the end | That is done once a turn. |
| Each gap notice counted as a withdrawal, so unread messages were counted afresh from the join. | 25% after three minutes | It no longer does. |

Without the first two it held 516 MiB when the state began to come, and 827 MiB two minutes later, with 112,000 of 400,000 events stored. Memory also grew
by about 4 MiB a second during the refusal: those were pending events, at 5 KiB each, behind a graph that hardly moved. It had 5,500 sockets, so idle outgoing connections are now parked
without hyper's buffers. That has not been measured by itself.

With the memo kept and [more given from the spool](the-spool.md#what-failed), one newcomer (seed 53001) had each event that we sampled in its graph within 0.3 s, for the minute that we watched.
Twice it shared its cores with a compiler, and did not recover. Once it had 46,000 units pending and 516 MiB after two minutes. Once, also paused for 15 s, it was still fetching
the events beside its join after 70 s. To stop giving it events would bound that, but then nothing would be shown past a lost parent either.

## A slower machine

A trial build also kept the unread counts at a gap notice, and the memo after a resolution that ran out. With it, seeds 55001 to 55003 ran on a machine of 32 cores where 736b8f4 took 122 s for `one-core-join`, twice its usual time. Data was on disk.
I ran `raid` and `late-surprise` on other cores beside the new build, and nothing beside the old. That was a mistake: the virtual cores then waited for the host's,
and the two cannot be compared. Under that load the new build took 191 s and 483 MiB, and was heard after 5.9 s. The other two seeds were stopped
after 175 s of load, before it had ended. `raid` had not ended its load after 415 s, and a newcomer in `late-surprise` was killed. No run reached a verdict.

## How far the floor is

In the run of 46 s, the resync's own threads had 31% of the core, and storing and committing about 23%. So some 25 s are the state itself, as it is checked
today. The other 21 s are live traffic and keys, and grow with the time taken. A core that is half as fast therefore takes far more than twice as long.

## Messages that were held and not shown

In one short raid (seed 52001) the invited newcomer held 118 honest messages and did not show them. That run's logs are gone, but a founder that is cut off and
keeps speaking while the newcomer joins gives the same verdict, with 740. Its messages are shallower than the join, so a scroll must first fetch the history
between, to know their place. After three backfills it gave an empty page with a token, and the lab's client, like many, took that for the end.
A page that has no event yet now goes on fetching, and the same run hides none. We did not teach the lab to go on, since users' clients would still stop.

## A re-authorization after a raid

One newcomer was still re-authorizing 230 s after a raid of 40 s (seed 52002). Profiles at different times showed three costs:

| | share of its CPU | now |
|---|---|---|
| Each withdrawal had its user's unread messages counted afresh. | up to 51% | That is done once, at the end. The notice of a late message causes none. |
| For each of a banned raider's messages it walked 1,024 events, to see whether the ban followed it. | up to 39% | It walks 16 if the message is both deeper and later than the ban. |
| A resolution compared every state with the oldest, which was that of a server far behind. | up to 26% | It compares them with the median. |

## The first seconds of a raid

The full `raid` (seed 83001, `e82b1ed2`, ten cores of a busy machine) still reached no verdict. None of the three newcomers that came during the raid had full state
a minute after its end. A profile from then showed walks over ancestors, and little of the cause. That was in the first five seconds: the graph took 30 to 100 events a second
of 600, the writer's turns lasted up to a second, and each search for a parent waited for three such turns. So we profiled those seconds in a raid with two founders.

| | share of its CPU | now |
|---|---|---|
| Each event with a parent below the join had all heads tested and resolved. Partial states lack most servers, so each head was authorized against each other's state. | 21% | Once a turn. That left 14%. |
| So did nearly each ban, since its target seemed to be their server's last member. | those 14% | Once a turn, unless the target is our own user. |
| The walk through the events below the join looked each up once for each of its ten children. | 8% | Once. That left 6%. |
| A re-authorization walked from each ban to each open bridge. | 7%, later | Only if a head is older than that bridge. |
| An answer with many states spent its budget in the order of our own numbers, and often left out the one that was needed. One newcomer then asked for 60 singly. | none, but a second each | In the order asked. |

With all but the second, the same seed (83004) had the graph level after 5 s, where it was still behind after 20 s. With all five, the newcomers of a full `raid` (seed 83011) had full state in 25 s at most.
The last two were not measured alone.

Resolving later changed which heads our users cite, and a random test then found an older fault. Guessed states are replaced one at a time, and a merge of a true state with a guess
could lose our user's join. Their messages were withdrawn, and came back with the next replacement. The old engine failed the same way on other seeds. Such a message now stands until its state is known.

## `late-surprise`, again

Two newcomers on five cores beside compilers (seed 83005) had 660 MiB after 150 s.

| | share of their CPU | now |
|---|---|---|
| Peers that are behind are each at a place of their own in the outbox. Each such stretch was checked against all 2,400 members. | 42% | Against its own peers and the witnesses. It no longer shows in a profile. |
| Each message that was shown early and then rejected had all unread messages counted afresh. | 8 to 12% | It is taken out of the count. That also removed the rule that put off the count during a re-authorization. |
| Each earlier membership behind a member event went to the back of the queue of searches. Single events held up the graph for 13 s. | none | It keeps its place, for up to 10 s. |
| A graph that moved slowly counted as standing still, so the spool gave the room all that came. | about 4 MiB a second | With 16,000 events pending, a newcomer is given only what is near. |

The last has a price. If a parent is lost while the state is partial, and that many events come behind it, later messages wait until it is given up.
Lowering the quota of pending events was the other way. But that refuses the busy servers' old events and takes the quiet ones' new events, whose parents are then searched for.

With the first and the last of those four, the newcomers still reached 533 and 569 MiB (seed 83006), with 6,000 sockets each. No run has had all four, and none has reached a verdict.

## A verdict on `raid`

Seed 83011 ran on ten cores of a busy machine, and its audit took five minutes. Four promises held, and no server took over 267 MiB. **`join` broke.** The longest wait of each kind began after the room was closed,
when the lab fell 9 s behind its own schedule and its stand-ins stopped answering. The invited newcomer reached one of them only after 39 s. The servers were then using about a third of a core each.
Our guess is the stand-ins' own resolution of the joins that crossed the closing, which holds their lock. That is not traced, and a fault of the servers may be hidden behind it.

## Why the lab stalled in `raid`

A profile of the lab at the closing (two founders, seed 84003) had 82% of its time in the stand-ins' merges. A newcomer whose graph lags cites old heads. A merge of its message with the closing
has every join since in dispute. The raiders' next events are refused, so that head stays, and each attempt repeats the merge.

| | share of the lab's CPU | now |
|---|---|---|
| Each disputed join had the join rule and the levels looked up again, on each side. | 55% | Once for a merge. |
| Each merge scanned the whole room for joins. | 9% | Only back to where all its parents agree. |

We had blamed the scan, and then the resolutions, which did not show in the profile at all.

## Messages that a newcomer held and denied

In a raid with two founders (seed 83003), each newcomer answered 404 for some twenty messages. It did so in all three runs, on three builds. Those messages had crossed their senders' bans and were rightly hidden,
so the lab asked for them over federation. The room had been closed while the newcomers awaited their witnesses, and a closed room awaits all of them. Three things were wrong:

| | now |
|---|---|
| Ruling 16 gives members the ancestors of our own events meanwhile. But the walk from our last event ended after 4,096, which is seven seconds of a raid. It was also repeated for each event of a page, for 30% of a stuck newcomer's CPU. | One walk for each room is kept as a bitmap, and each question goes on with it. |
| Plain witnesses were asked one in 30 s, unless a join or a change of levels was waiting. | A member's request for a withheld event hurries them too. |
| The answer was a denial, on which a peer may give an event up. | It is the refusal for partial state, which is never final. |

Walking from the first of our events after the message was the other way. That is still a thousand events for each, and fails for a user who was silent for a while.
Under partial state a withheld event is still denied. That wait has no bound, and two partial servers could wait for each other's denials.

With all three, the same seed kept `saved`. They were not measured alone. It broke `join` with waits of 9 s on one newcomer, on cores that were 99% busy.

## Where a newcomer's memory went

At `d993fb32`, `late-surprise` reached a verdict on five busy cores (seed 84001), with 600 and 534 MiB. We had blamed the 6,000 sockets. To count, we wrapped the allocator and kept a stack for each
allocation that spanned a multiple of 128 KiB. Two minutes into seed 84002, 355 of 517 MiB were live:

| | MiB |
|---|---|
| versions of the lists of missing events and of tips | about 135 |
| events, most of them pending | 60 |
| all connections, with their TLS sessions | about 50 |
| the writer's caches, which grow with what is pending | 25 |
| the index of the state that is being stored, and its list of IDs | 26 |

A room's status shares those lists with the writer, so a clone is free until the writer changes them. The cache of outbox stretches kept a whole status with each entry, and weighed only the events.
With 2,400 peers at places of their own it had a thousand entries, from minutes of the room's life. It now keeps only the members and the ACL.
Closing idle connections could save a third as much, at the price of a handshake for each, on a server that lacks CPU. So they stay.

The lab also gave its servers no budget of memory, since it enforces their limit without a cgroup. We first had it set `limits.memory_mib`, but earlier builds refuse that setting.
Its preload library now answers for the cgroup's file.
With both changes, seed 84001 ran beside the engine's tests, and each newcomer had a quarter of a core for three minutes. They levelled off at 560 MiB of their own memory once quotas shrank,
and peaked at 698 MiB in all. We stopped that run. So a starved newcomer still outgrows 512 MiB.

## On quiet cores

Five shared cores cannot say whether `raid`, `late-surprise` and `overload` keep their times, nor whether a newcomer that has its two cores stays under 512 MiB. They ask for 12, 10 and 8 cores.
So they ran side by side on one virtual machine of 30, each on its own cores, at `7e1ac5e2` without link-time optimization. **None of them kept `join`.**

| | seed | worst memory, MiB | `join` | the other four promises |
|---|---|---|---|---|
| `raid` | 84011 | 251 | One message was 3.06 s late on one newcomer, two seconds after its join. The lab kept its schedule. | kept |
| | 84014 | 277 | Two newcomers showed messages up to 8 s late. | kept |
| | 84012 | 468 among the newcomers | The residents fell behind, one of them by 30 s. Three newcomers were still partial 200 s after the raid. | stopped |
| `late-surprise` | 84021 | 434 | One newcomer was heard after 5.2 s, and four messages in the side room took up to 3.3 s. | kept, but the lab was once 1.2 s behind |
| | 84022 | 486 and 791 | One newcomer was full after 240 s. The other had fallen behind, and was still partial after 360 s. | stopped |
| `overload` | 84031 | 748, and 312 at the median | 272,307 deliveries were outstanding seven and a half minutes after the surge. | stopped in the audit |

I started 84014 while 84011 was being audited, to save time. That was a mistake: it shared its cores with that run's checker, and 84012 then shared them with the audit of 84014.
So only 84011 is a fair run of `raid`. But 84012 shows that servers which are short of CPU in a raid do not recover soon after it.
The server's change to memory and the lab's were not measured apart. In 84021 no server reached half of its budget, so there the lab's change did nothing.

| what grew with the lag | share of that newcomer's CPU | now |
|---|---|---|
| In 84012, changes of state were compared with the old heads once for each open bridge, each time after a walk. | 75% | The comparison is made once, and first. That decides nothing differently, and has not been measured. It still costs what the states differ by. |
| Another newcomer there read old events for `edits_to_believe` and `overlooked_heads`. | 41% | Left. |
| In 84022 the newcomer that was behind stored 1,200 events of the state a second, and the other 7,000. It went on with that download after it had the whole state from the other. | a flat profile | Left. |
| A re-authorization walks from each ban to the messages that crossed it (seed 84003). | 44% | Left. Pruning by depth and time would end most such walks, but is a guess. |
