# Servers compare heads, and hand over the oldest missing events first

## The problem

Pushing fails when the origin dies, cannot reach a server, or does not know of it. If the room then falls silent,
nothing ever cites what was missed. So servers compare heads.

## Options

The obvious repair is to fetch a missing head and then its parents. That walks backwards: nothing can be
added to the graph until the whole gap is in memory, and the room stops at 200,000 pending events. Synapse does not even
try, and skips all but ten.

Instead the server that is ahead works out what the other lacks, and gives the oldest of it. Doing that exactly means
walking back from both sets of heads until they meet, which costs as much as the gap for every page, and as much as the
history for a liar. But the log is in topological order. We trace 512 of the asker's ancestors, latest first. From the
lowest row reached, every row that was not traced is missed. A page costs the same however far behind the asker is, and
the server remembers nothing.

Measured once each in release builds on a loaded machine, for a server that was away for 100,000 messages whose sender
had died (`cca1628`):

| | time | peak memory |
|---|---|---|
| a Wade server, pulling | 26 s | 85 MiB |
| a server with its extensions off, pushed to | 39 s | 70 MiB |
| a Wade server that is first pushed a new event, and so also walks backwards | 14 s | 168 MiB |
| the same with its extensions off | 19 s | 175 MiB |

The times mostly show the load. The last two rows show the cost of walking backwards, which nothing stops while a pull
is under way. It also used to fill the sender's allowance of pending events, after which its pushes from the other end
of the gap were refused, though they were what everything waited for. A transaction that follows on from what is in the
graph is now always taken.

### For plain peers (`cca1628`)

A plain peer never asks whether it has missed something, and somebody must push it. If every Wade server passed on
everything, each event would arrive 2,400 times.

So we ask first. `make_join` for one of our own members gives the peer's heads as the template's parents, in invite-only
rooms too. We push what is not among their ancestors, oldest first, and fetch any of them that we lack: the dead
origin's one peer may have been a plain one.

Who asks? A lone Synapse among 2,399 Wade servers must not build a template for each of them, nor be pushed the same gap
by all. Appointing repairing servers by a hash of the names would fail whenever those few are dead or cut off, which is
the very case. Instead each server visits 3 × plain ÷ Wade peers a round, in random order, carrying fractions over. A
plain peer then gets about three visits a round, from other servers each time. No server makes more than eight, so a
lone Wade server among thousands of plain ones takes hours to go round. That is the price of a bounded cost.

Rounds are 30 s apart at least, and only events that we have held for that long are pushed (ruling 10). None are made
during partial state, when we cannot tell who may see what. A peer's template leaves out what it has soft-failed, so we
remember how far we have pushed, or we would push it for ever.

## The choice

The server that is ahead works out what the other lacks, and gives the oldest first.

Rounds come 3 s after news, and then after half the silence so far, up to five minutes. Each is one request to one peer,
whatever the room's size. Both sides learn from it, so an event that reached one server spreads like a rumour. A claimed
head that we lack is given a second to arrive by itself first.

### Fetching a missing parent (`bc538c3`)

An event that overtakes its parent is held for 200 ms, and then we ask for the gap. A server that does not answer within
300 ms is joined by another. Both figures came from a model of the network, and we forgot that the slow party can be us.

In the first run on two busy cores, at 300 messages a second, the resync slowed the room's writer. Each origin has one
transaction in flight, so parents queued at their senders, looked lost, and were asked for: 14,501 `/get_missing_events`
for 76,482 messages, none of which had been lost. The answers took more of the CPU, and the p99 lag was 31 s.

Now the hold grows by three times the writer's recent delay, and the hedge is at least twice the recent time for an
answer. The next such run, with [the resync's smaller batches](the-resync.md#what-failed) too, asked 61 times for 67,216
messages.

Pauses are a quarter of how long the search has lasted, not a doubling for each attempt. Attempts differ too much to
count: a refused connection takes a millisecond and a silent server 15 s.

Two things may be done without: a parent, by asking a peer for the state before its child, and a boundary event, by
setting it aside so that the room can turn full. Each loses something. A skipped parent is not fetched later, and a
boundary event that is set aside takes its descendants out of the timeline.

A plain time limit would do both in every long partition, just before it healed. So the clock starts only when a server
*answers* that it does not have the event. A parent is given up after a minute of that, and a boundary event once three
servers have said so for a minute, or one for five minutes, since the rest may be dead. Even then the server that is
asked for the state is first asked for the parent: it may be the first that we reach on the other side.

The server that sent a boundary event could invent a state in which its user is not banned. It is asked only if it is
the resident, if it is alone in the room with us, or if eight attempts have failed and nobody has denied the event.
Never asking it would leave a room of three servers, one of them dead, partial for good.

Those waits are judgement, and not measurement.

### One sender's order across a gap (`faea346`)

A gap that is closed by a peer-supplied state may be filled later, oldest first. Nothing in such an event says that it
leads to what we have shown, so we compare it with what its own sender has had shown. That was a map in memory, which
[the storm](the-job.md#storm) overflowed and which a restart forgot. A test with one restart showed the latter at
once.

What we weighed, without measuring:

- **Keep everything shallower than the gap out of syncs.** It needs no memory, but silences a lagging server, and
  one lie about depth would silence the room.
- **A sketch of fixed size.** Its collisions do the same, to senders that a liar chooses.
- **A row for each sender, written with each event.** Exact, but a random write on the path of every event.
- **The same rows, written behind.** We chose this.

Nothing is noted until the first *leap*, an event added to the graph before its parents. Then the senders of the last
8,192 rows are kept in memory and flushed in key order, and after a restart they are read from the log again. One event
from beyond the leap overtakes all that the gap can hold, so a sender's row is rewritten once for each gap, and is
otherwise only probed, once a batch. Only an event that is shallower than some leap is looked up.

The comparison rests on depths and times, which are claims. A liar whose own shallow event is the leap can still get its
ancestors shown late.

## What failed

My first idea was to start at the newest event that the asker has. That fails for a server which spoke while it was cut
off: its message is at the end of our log, and the gap lies before it. Tracing passes through such a message to its
parent. A branch longer than 512 still hid the gap, and then the walk backwards did the work, until the change below. For an
asker none of whose heads we have, it also names events at doubling distances from the end of its log.

**After a long partition** (`54768e4`). I cut 14 servers into six and eight for 24 s at 200 messages a second. The heal
took 18 s and 35,000 requests for single events, and some messages lost their content ([redacted
copies](redacted-copies.md)). The limit that I had shrugged off was the usual case: each side's own branch was longer
than the 512 events that are traced, and hid the other's.

- The trace now doubles, up to 32,768, while what the asker lacks cites something before it.
- A peer with none of our heads could begin before the fork, and give the same useless page for ever. The events that a
  pull names at doubling distances are now closer together, and the asker also names the end of the last page.
- No parent is asked for while pages are coming, for a minute at most. A walk back whose first answer is full starts a
  pull at once.

| one run each, on about 4.5 cores | everything everywhere, p99 from the heal | single events asked for |
|---|---|---|
| before | 17.9 s | 35,000 |
| the deeper trace, and no walk between pages | 9.9 s | 14,000 |
| a walk starts the pull, and waits 2 s for each page | 8.1 and 13.0 s | 6,000 and 11,000 |
| it waits 4 s | 6.7 s | 5,000 |

So the backlog still does not come quite once: the walk has a few round trips before it knows that the gap is long.

**Asking for gaps.** Here too we forgot that the slow party can be us. After a join that took 134 s, because the
resident would not omit members, 40,000 messages were waiting at 2,400 origins. Thousands of them lacked a parent, and
each asked for up to 100 events of what was really one gap: 5,693 requests, 1.35 GB of memory, and half the messages
still not shown when the run ended. Merging the requests would need to know which gaps overlap. Single events cannot
overlap, and in a wide graph there are always many to ask for at once. So only two requests for gaps are in flight, and
the rest go by `/event`. The threads that check transactions were bounded at the same time. With a backlog of 23,000
that made 213 requests for gaps and 13,582 for events, in 856 MB, and every message was shown.

**A peer-supplied state ended the search for the gap behind it** (`fd69384`). Only that state named the member who had
the missing parent. We then kept seeking the latest 64 such parents, at fewer than 100 requests each on the first day.

**Events that could not be added to the graph were never passed on** (`fd69384`). I took that for a freak, since it had
been seen once, but the simulator's audit was hiding it. Once the audit was right, three of 700 seeds failed; with a
list of about a mebibyte that each repair round passed on, 800 fresh ones passed. That list left out boundary events,
which two more seeds found (`70dd79c`). These were two of six mechanisms for "send it again", each made for its own
seeds. One rule has replaced them.

## Whether it still stands

Comparing heads stands. It now also covers [events that no head leads to](spreading-events.md).
