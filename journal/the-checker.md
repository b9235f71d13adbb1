# The lab records what happened, and a separate checker judges it

## The problem

Finding nothing is what a checker does when it is blind. It must also be quick enough.

A thousand servers at 125 messages a second show their clients 38 million events in five minutes, and each final
`/state` lists 75,000 IDs. Written out, that is 1.8 GB of timelines and 3.5 GB of states. Histories from several
machines must also merge.

## Options

### Naming events (`6e526d4`)

Interning IDs as numbers would be the smallest, at about 6 bytes a mention. But every machine would have its own table,
so a merge would have to rewrite every record, and every observer would share one lock. An event ID is a hash already,
so the history keeps its first ten letters: 13 bytes a mention, no table, and something that can be searched for in a
server's log. Among a million events, 60 bits collide once in two million runs.

A set of more than 32 IDs is named by its digest and written once, as its difference from a recent one where that is
short. A machine turns its instants into the leader's time before it writes, and records how far off it may be. So no
record depends on its file, and merging is concatenation.

A synthetic run of that size, with 1,050 servers, takes 930 MB. The checker reads it twice: once for everything but
syncs and deliveries, and once more to fold those into what each client believes. It peaked at 1.4 GB.

### The oracle (`6e526d4`)

The oracle should be ruma's `resolve` on whole states, since that has no idea of ours in it. But a verdict needs the
state before the event, and with state changes in flight that is a merge. Skipping equal inputs is not enough. Synthetic
runs of five minutes, with 2% of events changing a membership:

| room | events a second | different merges | repeated on whole states | whole check, CPU | memory |
|---|---|---|---|---|---|
| 1,000 servers, all real | 125 | 1,941 | 34 | 122 s | 1.4 GB |
| 2,400 servers, 52 real | 300 | 7,881 | 9 | 126 s | 3.4 GB |

A whole merge takes seconds at full size, so all of them would take hours. Sampling alone does not help, since each
state is built on the ones before.

So every merge is first given to the same `resolve` cut down to its differences, which takes a few milliseconds. Then
each merge behind a server's final state, and a seeded sample of the others up to 8 million state entries, is repeated
on whole states with inclusive auth chains. Any disagreement ends the check without a verdict. In the small scenarios
the sample is everything, and the report says how many it was. A test does the same over random forks with bans and
power changes, in versions 10 to 12.

The server also feeds `resolve` only differences, from the same notes, so the two could share a mistake. They share no
code, and the whole merges are there for that case.

### When to audit (`582cb82`)

An audit that comes too early reports an event as lost that was only late. One that always waits for the worst case
makes the smoke test take minutes.

"Nothing has moved for a few seconds" was the first idea, and it is wrong exactly when it matters: after a fault a
sender is backing off, and the federation is quiet and behind at once.

The runner keeps a ledger instead: the events whose IDs were returned, and a bitmap for each server of those that its
client was shown or, for a stand-in, that it received. Settling ends when no server lacks anything that it is owed, or
when the scenario's timeout runs out. The ledger decides only *when* to look. What is a violation is decided from the
history by the checker, so a mistake in the ledger can cost time or raise a false alarm, but cannot hide a loss.

An event that is held but hidden from timelines keeps the ledger waiting until the timeout. The audit then asks for it
over federation and finds it held.

## The choice

Records are observations and never conclusions. The runner does not say "this join was excused" or "this server
converged", so `wade-lab check` can judge an old history by newer rules. That paid at once: three of the rules below
were tried on histories recorded before they existed.

A run without a violation is still inconclusive, and exits 2, if a fault had no effect or never ended, a server was not
audited, or the history has a hole (`6e526d4`).

Figures follow the same rule. What never happened lasts until the end of the run, and a message that a limited sync
skipped counts as shown only when that sync came. At first a server was left out of a message's latency if any outage
touched its wait, which gave a run with a 151 s stall a worst latency of 9.8 s. Now the outage is subtracted instead.

`partial` cannot be judged against one right answer, because nobody outside knows which events a server held when it
answered. Trusting its own flag would miss the very lie that the promise is about. So every unflagged answer must lie
between the state at the join and the state at the end.

`late-surprise` and `deep-fork` are easy to pass by accident. If the resync comes early, or the resident happens to
mention the departed admin, nothing is ever misjudged. So a scenario states its aims, and the checker counts:
unauthorized events that a client was shown and then told to withdraw, and events that are ancestors of one side's last
event and not of the other's. That earned its keep at once. Three early runs on starved servers overturned only 9,793,
3,131 and 6,834 of the 11,250 events, since the rest had not been shown yet.

A server that dies for good is judged as an empty disk (`9ca0692`). Keeping it down until the load ends would have let
what only it held turn up after all. Asking a server for the events that a limited sync skipped took one run's wait from
two minutes to 11 s.

## What failed

I expected many merges to come down to the same conflict, and cached on it. The times were 128 s and 124 s with the
cache, against 122 s and 126 s without, so it is gone. My first synthetic runs were also far slower, at 18,513 merges
for the smaller room and unfinished after ten minutes for the larger. The fault was theirs: each event cited its
sender's last one, however old, and so merged an old state. A server that really did that would be slow to check.

Ruling 3 sets aside an event from outside the room, and which events those are depends on what a server knew when they came. So the
oracle tests a server's state where it differs from the resolution of all heads: it must be the resolution of all accepted events but
some at the tips, each of which that very state does not allow, and whose server has no joined user in it. Servers must still agree.

The oracle has two limits. The state at the heads of a generated room is the generator's word. And where ruma refuses a
power-level change that Synapse allows (ruling 2), the oracle accepts it, but cannot reach into `resolve` to do the same
there: if such an event is ever in conflict, it gives no verdict.

The checker's own tests break an honest history in one way each. They passed at once, and were not enough. I then read
the failed requests and the excuses of three real runs under every fault, and found three things unreported:

- After an old disk, a server refused a sync token for some seconds, then accepted it once its new stream
  had grown as long. The client lost events without a sign.
- A server that joined again after an empty disk told its other members that they were not in the room.
- That join was excused from the 3 s, because the outage ended in the microsecond in which it began.

Last I changed one thing at a time in a real `smoke` history, 25 times in each of nine ways. It caught 222 of the 225.
The other three removed the partial flag from a client's first sync, which hid inside an allowance for answers in
flight. One client's syncs come in order and need none.

The audit itself could flatter. Paging through `/messages` makes a server backfill, so it could fetch a lost event while
being asked whether it had it. Events that a server never showed are now asked for over federation first, and a copy
whose content does not match its hash is not held.

**A mistake in the checker.** It took an event for passed by a limited sync if that sync showed something later in the
oracle's order. Across a fork that order means nothing: the first run reported a stall of 209 s and 57 events as late,
and the same history gave 14.7 s and none once an event was put in the last gap before one of its descendants was shown.
A review found that too kind, since any unrelated gap then ended a stall. Now the event counts as passed only when the
descendant is shown. The first figures of `late-surprise` and `deep-fork` came from the kinder rule.

**The audit raced with the servers.** In [the baseline's storm](the-job.md#storm) the founders' states were
not those of the events that they held. The server had [two faults](bugs.md) there, but neither is needed to see the
same. Five small founders in a room of 100 servers, given 600 events a second for 25 s, were all accused when given only
5 s to settle, and the same binary kept `converge` when left the 89 s that it needed.

The audit read the state first and the events afterwards. Now it asks for the events that a server never showed, then
for the state, and then again for those that were missing. A server that gained any has *never settled*, which fails the
run without accusing its state. A server that showed everything is asked nothing more.

In that run all five now say so, having gained 211 to 3,933 events.

A founder with an open gap cannot be judged either. It serves events that still wait for their parents, which the
checker would count, and it cannot know that the far side of the gap descends from its old heads. If its state differs,
that too fails the run as unsettled.

The checker also let through a retry that made a second event, a join that never succeeded if an outage touched its
first three seconds, and events out of order after a lost disk.

## When a check was disputed

A check that seemed wrong was not changed along with the server. The case was written down and decided from the design and
the specification alone. Each change has a test in which the violation next to the excuse is still caught, except those that only make a client or a stand-in more exact.

| The claim | Decision |
|---|---|
| The check on retries takes a dummy event for a second message. | Right: ruling 3 has servers sign those. That one type is left out. |
| A server with a disk budget cannot hold everything at the audit. | Right, but the proposal excused all that was older than the server's oldest event, so a server that lost nearly everything would have passed. An event has expired only if the server was seen to have it, it is older than the policy's minimum, and it leaves no hole. What no sync shows is asked for during the run. The budget must be kept, and must have been at least half used. |
| Such a server is not owed what would have expired. | Refused. It could then skip any event. |
| The oracle rejects an invited user's join where there are no join rules. | Right: Synapse's source takes the rule as `invite` (ruling 2). The oracle now does so, in resolution too. |
| `wild` draws faults that cancel each other, since a stand-in has one at a time. | Partly. A stand-in can have several, and only a stall keeps a lie from being told. A stall over the join that a lie is meant for is left out. Lies that overlap stay. |
| The simulator owes a user everything since a join that later lost in resolution. | Right (limit 2). The proposal was to count from the last join in every seed that changes the join rule. It counts so only where the oracle finds the user out before a later join. |
| The events of a dead server whose key is gone cannot be owed. | Right (ruling 4) if a lost disk had the key and no surviving one has. Without the first condition, a server that never saved keys would excuse itself. |
| The same if a living server has the key, but is nobody's witness. | Refused: no limit covers it, so seed 1005391 still fails. Taking any member's word for the key would break ruling 9, so it is a gap in the design and not only in the code. |
| A message beside its sender's second leave need not be shown. | Right: the specification soft-fails it. It must still be accepted, and one that comes before every leave must be shown. |
| A passive server may obey a kick that only it holds. | Right (limit 4), if the kick is valid, cannot spread, and is not from before the user's last join. A Wade server must pass it on instead. |
| The simulator's client stays joined when a sync moves the room to `invite` or `knock`. | Right. It now forgets the state, which the server must then send again. |
| In `raid`, honest stand-ins tell a state with joins that resolution has dropped. | Right. A join from before the room was closed still loses where that branch meets one that has neither, and the stand-ins resolved only the joins that the closing had not seen. A test now compares them with ruma there. The run did show what one lying moderator can do: add such joins to a newcomer's state (limit 8). |
| A message need not be shown if its sender's join lost to a join rule, even if they then left (seed 10001702). | Right: the specification soft-fails it, and the room had removed its sender (limit 3). The proposal excused all that such a user ever said. A message is excused only if its sender is out both in the room without that message and in the room without their leaves. |
| A passive server may drop its own user because of heads that only it holds (seed 10120321). | Right (limit 4), if the oracle has the user out even with every sound event added to those heads. Then nothing that we could send would help. |
| A dead moderator's use of power cannot be owed if only ordinary members have the event and the key (seed 20104558). | Refused: no limit covers it, and those members are honest and in reach. Their word would let any member take over a room whose power levels name a dead server, so it too is a gap in the design, and such seeds still fail. |
| The simulator does not look at the order of `/messages`. | Right. A scroll back now fails if an event comes before one of its ancestors. |

Reading the checks again found one that could not fail. The wait for the next message was judged only if a next message was
ever shown, so a timeline that stopped for good passed. It now counts as a wait until the end.

One excuse is still wider than it should be. In a seed that changes the join rule, the simulator lets any join lose in
resolution if the oracle agrees, and does not ask that the room be shown within ten minutes.

We looked for a cheap way to check `raid` faster, and found none. The profile is flat, and no function takes a tenth of it.
Most of it is the hashing and copying of maps around ruma's `resolve`, which is what keeps the oracle independent.

## Whether it still stands

Yes, and it has been made stricter since.
