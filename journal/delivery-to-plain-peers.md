# Wade servers share the work of reaching plain peers

## The problem

A newcomer's first message cost it 2,400 TLS handshakes, just when all those servers come for its key. And one join cost
its resident 0.2 s of uplink, with ten in a second. Synapse takes events from anybody, so others can push them.

## Options

### The origin pushes to everybody (`862376b`, `a51bd32`)

The usual answer is a pool of N transactions in flight, and no N is right. A silent peer keeps its place until the
timeout, and the graveyard has hundreds of them. Let places expire and N must still be large, since 64 places at three
round trips of 80 ms take 9 s for the room. But a large N puts that many handshakes in the runtime's queue, ahead of
every step of the user's request.

What is scarce is processor time, so that is what the machine rations. Transactions *start* at a fixed rate, from three
queues: peers that answered in the last minute, cold peers, and failing ones. Once started they hold nothing that
another peer needs.

Measured with the server pinned to two cores, over loopback, broadcasting one event in the Riverbend room with 720 of
its servers silent:

| | |
|---|---|
| cold, until all 1,679 live peers had it | 1.9 s, and about 1.8 s of processor time |
| `/version` meanwhile, two runs | median 0.6 and 3.3 ms, worst 3.7 and 34 ms |
| warm, the handshake of the join included | 0.22 and 0.33 s |

The cold figure is the pace itself. It is part of the time to speak, and a direct mesh cannot bring it much under a
second on two cores: that takes help from other servers.

In a profile of four servers pushing to 2,400 plain peers, the top entries of our own were not events at all but P-384
arithmetic: checking a certificate's chain, on connections that the peers had closed. So I timed a handshake by itself,
in memory (median of 1,000, at a load of about 80):

| | client | its bytes | server | its bytes |
|---|---|---|---|---|
| full, under a P-384 authority | 545 µs | 1,607 | 153 µs | 1,967 |
| full, under a P-256 authority | 376 µs | 1,607 | 157 µs | 1,933 |
| full, without the post-quantum key exchange | 442 µs | 316 | 131 µs | 877 |
| resumed | 156 µs | 1,601 | 142 µs | 1,491 |

rustls resumes by default, and I took it that we did. Its cache of 256 counts tickets, at eight to a server: it held 32
servers, and a broadcast visits them in a cycle. It now holds 4,096, and our listener gives out tickets that need no
cache.

The post-quantum exchange stays. It is more than half of what a newcomer sends in the handshake with each server that
comes for its key, but a server cannot tell beforehand which connection will carry a secret.

The rest of `98690a8` removes work that was repeated for each peer:

- A stretch of the outbox and the ACL were read, on a blocking thread, once for each peer. Now once a second for all.
- The body was built by ruma, parsed again and made canonical. Events are canonical already, so it is joined up from
  their text. The signature covers the destination, and stays.
- Cursors were a row each, so one message rewrote 2,400 rows. They are one record for a room, saved every second, plus
  a millisecond for each peer.
- A peer that has not answered since we started backs off for half of its outage, where others back off for an
  eighth. Each try at a silent one holds a socket for ten seconds.

### Every Wade server takes a fixed share (not built)

The plan was *implicit* shares: every Wade server ranks the others for each plain peer by a hash, and the first pushes
it whatever gossip brings. It needs no new request, and I dropped it on paper. The origin must know that somebody else
feels responsible, and it cannot: rosters take minutes to fill, a newcomer has none, and the first in rank may be dead
or still partial. Each of those is a hole that nobody answers for. Closing them takes understudies, a durable cursor on
each, and a handover at each change of the roster, and still fails when a peer outlasts its understudies.

### The origin asks delegates (`a51bd32`)

The machine's load was 110 to 240 on 32 cores, and a run in real time measured only that: first messages in a clump of
joins were late by anything from one second to twenty. So the lab and its servers ran under a preloaded library that
slowed their clocks 6 to 20 times around the joins. **These are figures of round trips, bandwidth and pacing, with
processors that are faster by an unknown factor.** One run each, with 2,400 servers in the graveyard form, a small state
and 10 messages a second.

One join, with three founders, at `d7d6e22` and with delegates switched off. Either way it returned after 0.80 s.

| | direct mesh | delegates |
|---|---|---|
| from the `POST` until a plain peer had the first message, median of 1,677 | 1.89 s | **1.18 s** |
| the same, p99 | 2.77 s | **1.25 s** |
| a founder's message at a plain peer, median | 463 ms | 158 ms |
| sent by the busier resident in the run | 64.5 MB | 47.5 MB |
| its peak memory | 179 MiB | 142 MiB |
| sent by the newcomer | 13.9 MB | 9.6 MB |
| copies that a peer got of each event | 1.000 | 1.000 |

**A clump of ten in a room of that size has no figure.** My one try, with 20 founders, had fallen far behind when the
slow clock ended. First messages then took a minute and four joins failed. I take the cause to be the machine, which had
to play 17,000 key requests, and did not prove it. [A later
section](#a-newcomers-key-holds-up-whoever-brings-its-join-a51bd32) has a clump among fewer peers.

With 120 live peers the mesh is as fast as delegates, and a founder's message takes one hop more by them. They begin
above `relay_above` all the same, since that is where a busy origin's uplink begins to matter.

## The choice

The origin keeps its cursor for each peer, and only asks for help. It names the peers; a delegate tries once, keeps
nothing on disk, and reports. The origin pushes the rest itself, and [checks the
reports](#a-delegates-word-is-checked-a51bd32). Rosters may differ freely. The hash stays, as a habit: origins that know
the same delegates choose alike, so connections are warm.

- **Many Wade servers.** This was before only witnesses were delegates. One delegate for each peer would have an origin talk to most of 1,000. Peers fall into 64 groups,
  so it talks to 64 at most, and senders are spread over each group's best eight. Projected for 1,400 plain peers and 200
  Wade events a second of 1.5 kB: 7 Mbit/s for a delegate, and 26 for the busiest origin.
- **A newcomer** knows only its resident, which acts as its *coordinator* and shares the message out as it did the join.
- **Newcomers become delegates after five minutes**, not when they turn full. In a storm they outnumber the founders,
  and each would take over a share with cold connections. It also makes a swarm of new names wait.
- **A backlog, a removal and a failing peer** stay with the origin.

These rules hold for every push:

- **A back-off is an eighth of the outage so far**, from half a second to an hour. Doubling can make a
  healed partition last twice as long. This adds an eighth, and still tries a dead server only about
  a hundred times in its first day. A request from the peer ends the back-off, and so does one of ours that it grants.
- **Cursors are saved once a second.** A crash repeats a little, and a repeat is harmless.
- **A transaction's ID is a hash of its events and a nonce.** A counter would have to be durable. Only the repeat of a
  failed request keeps its nonce, or a peer [would answer from its cache](bugs/a-repeated-push-was-answered-from-memory.md).
- **What a peer fails on is halved**, and a single such event is [put aside](bugs/one-item-blocked-a-peers-queue.md) and
  retried by itself, since otherwise it would block everything behind it for ever.

### A newcomer's key holds up whoever brings its join (`a51bd32`)

A plain peer takes one transaction at a time from each server, and does not answer until it has checked the events. For
a newcomer's join that means fetching a key: three round trips. My first plan gave each peer one delegate, for one warm
connection and full transactions. Ten joins in a second then queue behind each other's keys.

Measured on ten joins in one second, through two residents, with 20 founders and 120 live plain peers. The figure is
from when a join was due until a peer had the newcomer's first message, over all 1,200 pairs; each join returned after
0.5 s. One run each, on the slowed clock described above.

| | median | p99 |
|---|---|---|
| one delegate for each peer | 2.19 s | 2.96 s |
| detours, and delegates check a join before they pass it on | 1.38 s | 1.72 s |
| **detours, and delegates check it meanwhile** | **1.05 s** | **1.11 s** |
| the direct mesh, which is at its best with so few peers | 0.96 s | 1.09 s |

**Detours.** A newcomer's join that comes within a second of another goes by delegates from further down each peer's
ranking, so that the keys are fetched side by side. Those connections are cold, which costs two round trips, and so a
lone newcomer takes the usual way. Its first messages follow its join on the same delegates, through the same queues,
and cannot overtake it. At first each resident counted only its own newcomers, and both sent their first the usual way,
where one's join held up the other's message. A resident now also counts those that it is asked to pass on.

**Passing on first.** A delegate lacks the newcomer's key too, and fetching it before the peers begin to costs a third
of a second. So it checks at once only what needs no key (format, hashes, room, ACL, and who is in the room), pushes,
and takes the events in meanwhile. That cannot forge anything, since each peer checks for itself. What it could do:

- *Make us a megaphone for junk.* A server whose event is not accepted here within 8 s is turned away for a minute, and
  all delegations together may cost 40 Mbit/s, half of that for one server. A coordinator checks first, or its delegates
  would turn it away for a newcomer's fault. A resident can still be turned away for a joiner whose key only it can get.
- *Leave us unable to fill a gap.* Synapse asks the server that pushed an event for its parents, once, and drops the
  event if they do not come. So `/get_missing_events` waits until we have added to the graph an event that we passed on.

The two losers were a line each, switched by hand, and were never committed.

### A delegate's word is checked (`a51bd32`)

A plain peer's answer to a transaction is not signed, so a delegate can report a delivery that it never made. If the
room then falls silent nothing points to the hole, and if it is longer than ten events Synapse hides it ([the
lab](the-lab.md)). Repair rounds, which go by heads, cannot be relied on for that.

Pushing everything twice, by a second delegate or later by the origin, is certain, and doubles what plain peers take in
or gives back all that delegates saved. Instead each peer has a second durable cursor: from there on we have only
second-hand word. The origin goes round those peers and asks each, with `GET /event`, for

- every event of a stretch of up to 8;
- one in every 8, and the last, of up to 256. A run that is not asked for is shorter than what Synapse fetches itself;
- 32 at an even stride, from a random start, and the last, of a longer one.

A copy without its content counts as missing, since redacting an event leaves its signature good. What is missing, the
origin pushes, and for half an hour it leaves that peer to no delegate. One peer may be slow or lying, so the delegate's
other peers are asked next, twenty times as fast, and a second miss dismisses it for an hour.

Each question is a TLS handshake, so a server asks ten a second. By that pace, and not by measurement: a delegate that
drops an event for all its peers, a twentieth of the room, is found out in about ten seconds, and one that picks on a
single peer of 1,700 within a round, which is three minutes for one event and an hour and a half for the busiest origin.

What this does not give:

- Inside a stretch of more than 8, a delegate may drop events that nobody asks for. The peer fetches them when it is
  given their child, unless more than ten of its ancestors are missing at once, of whatever origins. That takes a lie
  that is both aimed and lucky, and Synapse fills such a hole when a user pages back.
- Synapse keeps a redacted copy even when it is pushed a whole one. That is found out and not undone.
- If the origin dies for good before it has asked, only the repairing servers are left.

Lies that are cheaper to catch have shorter ways. A delegate answers a delegation at once, so one that is dead is
replaced after 3 s at most. One that takes delegations and does not report is replaced after 11 s, and one that reports
that it reached nobody is passed over for a while too. Whatever is not reported as taken, the origin pushes.

A delegate can remove an event's content, and Synapse keeps the first copy. So the origin pushes all state other than
members itself (`7aa13b8`). Messages stay exposed, so [only witnesses are delegates now](bugs/any-member-could-be-a-delegate.md).

## What failed

My wrong guess was that the size of a delegation did not matter, since peers are busy with the newcomer's key anyway.
Naming 2,400 servers to the coordinator is 53 kB, on a new connection, from an uplink that is answering key requests,
and took 600 ms to arrive (`d534383`). Naming only the exceptions, it took 220 ms, 160 of them for the connection.

**A small room waited for a huge one** (`731d39e`). A joiner's message sets off 2,400 transactions, and the side room's
one peer was somewhere among them, with only one transaction in flight. 187 of the side room's messages took over 3 s,
and the worst 4.1 s. Putting the small room's events first would not help, since they wait for the big room's
transaction to that same peer. So the *peer* goes first, in every room, for a minute after we last had something for it
in a room of at most 32 servers. The worst then took 1.1 s.

**Slow was taken for false** (`250ab92`). When all peers were behind, each lacked events that its delegate had reported,
and one machine of eight logged 3,019 dismissals of honest delegates. A spot check now also asks for the latest event of
a plain server. A peer that lacks that too is only behind. Likewise a busy delegate used to count a missing parent as a
bad event, and turned honest origins away for a minute.

**It still was, in a storm on slow machines.** 5,652 of 5,685 dismissals named five honest witnesses, for an hour each, with a line for each further peer. The one control was chosen before the wait, could be the peer's own event,
and was asked for after the delegate's, so a slow peer often had it. Now there are up to four, from different senders, chosen after the first miss and asked for before the second. No such test is sure, so a dismissal begins
at 30 s and doubles. It is kept apart from the back-off for failures, which a liar's next report would end. The two changes were not measured apart.

Finding what lagging servers had missed was 28% of a resident's profile and 51% of a founder's. Backlogs now get half of
the cores.

## Whether it still stands

Yes, but with a room's witnesses as its only delegates [outside a storm](the-storm.md#who-carries-the-overflow). The figures are from before that, from an overloaded machine, some with a slowed clock. When more than about twenty newcomers come at
once there are too few detours (15), and one's key holds up another's message.

## Seven storms

Full size, on 20 to 22 machines of 8 cores that were joined by tunnels, on top of the lab's 80 ms and 100 Mbit/s. The
builds are without link-time optimization. These are all the runs that had so many machines, and a resident's was 39 to
66% busy.

| seed | build | | time to speak, median and worst | full state, median and worst | the busier resident sent | residents' sends, p99, in the storm and before |
|---|---|---|---|---|---|---|
| 9411 | `044b7fd` | the lab broke `converge` | 1.70, 2.71 s | 31, 62 s | 276 MB | 195, 11 ms |
| 9413 | `7a4a8e4` | all kept | 1.68, 2.72 s | 35, 74 s | 288 MB | 40, 199 ms |
| 9414 | `7a4a8e4` | all kept | 1.64, 2.67 s | 34, 58 s | 284 MB | 51, 29 ms |
| 9416 | `262882c` | **`join` broken** | 1.75, **3.31 s** | 35, 73 s | 253 MB | 100, 13 ms |
| 9417 | `262882c` | all kept | 1.76, 2.73 s | 37, 98 s | 261 MB | 138, 167 ms |
| 9412 | `c042413` | a resident dies; no verdict | | | | |
| 9415 | `7a4a8e4` and a fix ([bugs](bugs.md), seed 9412) | a resident dies; all kept | 1.65, 2.09 s | 32, 64 s | 367 MB | 109, 18 ms |
| goal | | | 1.5 s | 45 s | 400 MB | twice |

A newcomer's memory until it was full was 315 to 331 MiB at the median, against a goal of 256, and its disk 141 MB. The
sends before a storm are a dozen or so just after a cold start, so their ratio says little. Seed 9413 shared its
machines with the stuck audit of 9412.

**One join in 300 missed the 3 s.** On seed 9416 three clumps fell together, thirty joins in 3.1 s. Four of them reached
some plain peer late, at worst after 4.6 s, and one of those was drawn. There and on seed 9411, clumps that came apart
reached every peer within 2.9 s. So what is left is probably what the first
storms suggested: more newcomers at once than there are delegates to take them
side by side.

**Live events can be slow in a storm.** The p99 until a message was visible everywhere was 2.6 to 15.5 s. No promise
covers that, and we have not looked into it.

## A gap that was not the delegates'

In one run among 1,750 plain peers, with one Wade member on a thin uplink, newcomers' last messages had not reached 40 to 73 peers after 210 s. Our guess was that the slow delegate had reported
deliveries that failed, and that the spot checks were too slow to find them. That was wrong. We counted, for each message, the peers that lacked it. These are single runs of three newcomers, on three busy cores.

| | changes of membership a second | peers that lacked the newest message |
|---|---|---|
| `0def56d0`, through the Wade resident | 1 | 17 of 1,749 after 110 s. All had it once the state was full. |
| `0def56d0`, through a plain resident | 4 | about 100 of 1,679 after 160 s |
| the same, once [a leave no longer cut a server off](who-reads.md) | 4 | about 35 after 160 s, and 44 after 210 s |

The number followed the churn. A server seemed to be out once the only member that the partial state had of it was gone. Each of the last 44 still had members, and had had one banned.
Until full state, such a server cannot be told from one whose last user was banned, which must get nothing.
