# After an old or empty disk, only peers know what was lost

## The problem

A server put back to an old copy looks, to itself, like one that has been switched off. If it signs an event at once,
that event does not descend from its own users' lost ones, which breaks `order`. If it answers at once, clients see the
state step back. Comparing heads repairs the room within seconds, but not before the first request.

A token was a stream position. After an old disk the server counts the same positions again, for other commits. The
lab's `every-fault` showed what follows: a client's token was refused as too high, was accepted once the new stream had
grown as long, and the client silently missed the events in between and ended with the wrong state.

## Options

### Noticing an old disk (`c744768`)

- **Have `wade restore` leave a mark.** It costs an ordinary restart nothing, and misses every
  snapshot of a machine or a file system, which is how most disks get old.
- **Ask peers whether we have lost anything,** by the last event that we sent or acknowledged to each.
  That tells an old disk from a mere absence, so only an old disk would wait. But a plain peer cannot
  be asked it, and among plain peers the promise must hold too.
- **Treat every start alike:** get some peers' heads, and hold them before answering. Chosen. A plain
  peer shows its heads as the parents in a `make_join` template (ruling 10).

### A sync token from the lost time (`f3f6b02`)

Nothing on the disk says that it is old, so the token has to. Each run of the process draws a random number and records
it, with its first position, in its first commit. A token carries the number of the run that gave its position. After a
restore that position belongs to another run, whenever the token is shown and however long the new stream grows. Tokens
from before the copy, and from before an ordinary crash, match and go on. Pagination tokens carry the same pair, since
places in the log are given out again too. It costs one row for each start, and no read.

A counter of runs would not do: the restored server would count to the same number.

- **Treat it as the last shared position.** Everything that we then fetch back from peers is shown
  a second time.
- **Send each room as `limited`, with its whole state.** That is the tempting one, since every
  client would carry on. [Chosen in the end](bugs/a-restore-stopped-every-running-client.md), although a lost event may come back from a peer at any later time, and we cannot
  know whether this client has seen it. And a sync cannot take back what we no longer know of: a
  topic that never left the server, or a whole room, would stay in the client for good.
- **Log the device out.** Every client starts afresh, and throws away its encryption keys.
- **Refuse it,** with the `M_UNKNOWN_POS` that sliding sync has for this case. Chosen at first: it is the only
  answer that is never wrong and destroys nothing. But matrix-js-sdk retries its
  token for ever, so nearly every user had to clear their cache.

A snapshot of a running machine's *memory* brings the same run back, and is not noticed.

### A join that nobody else can add to the graph (`f7b8116`)

If the resident loses the events just before our join, nobody can work out the state there, and nothing that we send
counts. To notice that:

| | |
|---|---|
| Compare heads | Only among Wade servers, and a refusal does not say whether we were kicked or never heard of. |
| `/state_ids` at the join | Exact, but a plain server builds 19 MB for every healthy join. |
| **`make_join`** | The template cites the user's member event, so it shows which one that server counts. |

### A server that does not know that it is in a room (`f7b8116`)

This happened to 704 users in 600 seeds that often lost disks.

| | |
|---|---|
| Fetch the state from whoever pushes to us | 324 MB on a stranger's word, and a silent room pushes nothing. |
| Ask about each of our accounts | That tells any stranger our users' names. |
| **The others push it its own users' joins** | They contact it anyway, to compare heads. |

Plain servers do not, so later we added the first way for them, with bounds: one state at a time, [sieved as it comes](bugs/a-large-room-was-not-joined-again.md), and once an hour for each room.

## The choice

Every start is treated alike: we get some peers' heads before we sign. A token from a lost time is recognized, and answered from the last shared position.

It happens at the first request for a room and not at the start. A server with thousands of rooms does not call everyone
at once, and a deadline cannot run out on a room that has not had its turn. A sync with a token does not wait, unless that was lost: its
holder has seen nothing that we lack. Nor does a peer's request for our heads, or two servers that
start together would wait for each other.

In two runs of the lab with 17 small servers, 20 messages a second, and kills, power cuts and old disks (a debug build
on a busy machine), 53 rooms caught up after a start. The first request waited 0.09 to 0.79 s, with a median of 0.54 s,
and a peer confirmed our heads every time. After a long absence from a busy room the wait is as long as the fetching, up
to 30 s. The full-size room is not measured yet.

Events of our own that come back from peers go into the outbox again (`55d86ef`). When an emptied server joins again,
its resident passes on that server's events among the last 4,096 (`1b751b2`).

A join is *unconfirmed* until three other servers show that they count it, or one does and an hour has passed. If a
witness has denied it for four minutes and nobody has confirmed it, we join again.

A user who leaves and returns must not have their earlier messages shown last. So their next event cites their last one,
unless the resident has seen it (`92ee450`). If that is impossible, receivers keep the earlier messages out of the sync
timeline (`b0226fc`).

## What failed

**We went on after 1.5 s if no peer answered,** and after 30 s of catching up. The server then signed on old heads. In
the test a user's sync read "Three One Two". Ruling 13 now forbids signing while we know that we are behind: after a restore,
or once a peer shows an event of ours that we lack. After an ordinary start we still go on, or every restart during a
partition would silence our users.

**A restored room with no other server signed at once,** though one may have joined after the backup. Asking every server that we know would tell
them all of our private rooms, and waiting for the operator would silence a server that never federates. So such a room waits six minutes, which is longer
than a Wade peer leaves between two comparisons of heads. A plain peer is heard from only if somebody speaks there.

**We took the first three answers,** and [names are free](bugs/three-answers-decided-whether-we-had-caught-up.md).

**Rejoining could be abused** (`fd69384`). An invite erased the record of a leave, so a room's only witness could replay
the old join. A server that denied our join could stall until the list of members was stale, and could make itself the
first witness. A *reminder* is a server's own user's join, pushed back to it. Two at once had a user leave and then put
them back. At most 256 reminders were open, 32 from one server, and eight names could keep them full.

**We polled witnesses about our own membership,** and one that disagreed had a veto. At `7a4a8e4` three seeds
(700001853, 700006822 and 700012228) ended with a user counted in by the room and out at home, after 18, 20 and 83
vetoes by a witness that was only behind. A majority would have tied, and we planned to rank the witnesses by power
(`83dd50e`). That was never built, since it was one more mechanism for a broken rule.

**A removed server did not learn of it.** In 8 of the simulator's first 600 seeds a server believed to the end that its
banned user was in the room. We let it catch up as far as the event that removed it (`6d22430`). That left the case of a
ban that crosses a join, in 29 of 2,200 seeds, which the simulator counted and passed.

I expected one cause when a returning user's messages were out of order in one seed of 9,500. Harsher seeds failed 6 of
2,877, for five causes. Likewise nine of 800 seeds failed after the first version of joining again.

## What cannot be noticed

Take a server that stops, and starts while no peer answers. Take another that stops at the same moment, is copied, runs on, and is then put back to the copy while no peer answers.
Their disks are equal, and so is all that they hear. A clock does not tell them apart, since the first may have been off for as long. So they act alike, and whatever keeps the second
from showing its old state as current keeps the first from showing anything: every restart in a partition, and every start with a room whose other servers have died, would refuse
that room until an operator stepped in. A flag would not help, since no client reads one. So there is no fix, only more signs: `wade restored`, a lost token, an event of our own, [the ledger](bugs/a-restore-revived-sessions-and-passwords.md), and on
PostgreSQL [a note outside the database](bugs/lost-commits-went-unnoticed-after-a-stop.md). A resumed snapshot of memory is the same case, with a pause in place of the restart.

The same holds for a device that was added in the lost time, if there is no other sign. No request asks a peer which version of our user's list it has, so we could only announce every
list after every start. That is an EDU for each user and server, ahead of every room key in the queue, and a query by every client that shares a room. We judged that the worse bug.

After an empty disk nothing on our side names a room. A plain peer calls only when somebody speaks, [reads](bugs/a-room-where-people-only-read-was-not-joined-again.md) or types, and no request lists the rooms that it shares with us.
Typing names no event at which to ask for the state, and to ask about each of our accounts would tell any stranger their names.

Nor does anything on our side tell a user who comes back after an empty disk from one who joins a new server's first room. If the resident lags, its state does not either. Only another peer's heads do, so every
first message after every first join would have to wait for them, and for a timeout if one peer is silent. A newcomer must speak at once, so the message may not follow the lost one (`a_message_after_an_empty_disk_follows_its_senders_last`).

### A plain peer's backlog

After a start, a room's first request waits for up to 30 s while a plain peer's backlog is fetched. We tried giving that only as long as a silent peer has, since ruling 13 holds sends only when we
know of a loss. But take two servers that start with equal disks, and whose peer names heads that lead to a long backlog. One was merely off. The other has an old disk, and its user's last message is at
the far end of that backlog. Standard Matrix walks only backwards and cannot ask for a sender's events, so they hear the same until that message comes. If the first signs sooner, so does the second,
and its user's next message does not follow their last, for good, though that was in reach (`an_old_disk_signs_only_after_a_plain_peers_backlog`). That is worse than the wait, so we took it out.

## What clients and bridges keep

A sync takes something back only by naming it. After a loss, the names of the rooms and slots that never left the server are nowhere but in the client, and all that it tells us is its token.
A token that listed them would grow with the account, past what a URL can hold. No standard field of `/sync` says "and nothing else".

How far a bridge had come was on the lost disk, and no request asks a bridge what it has had. Two servers are put back to the same copy. One had sent its bridge a message in the lost time, and the other
had not yet. Their disks are equal and they hear the same from peers, so either the first repeats the message or the second loses it. We repeat it, under the same event ID, by which a bridge can tell.

## Asking instead of assuming

Eight defects shared one cause: we assumed what a disk had lost. Two of them overturn what is said above of devices and of empty disks.

| | the assumption | now |
|---|---|---|
| W116 | A server without a database is new. | Wade makes a key only for a database, and marks the folder until that exists. An unmarked key of our making beside no database is a lost disk, and counts as a restore. |
| W118 | A peer whose answer failed has nothing of ours. | Its own 401, 429 or 5xx is asked again while its time lasts. |
| W202 | A peer that has not named its heads in 1.5 s is out of reach. | It is asked for `/version` halfway, and has 10 s if it answers. [The first attempt was taken out again](#servers-that-waited-for-each-other). |
| W117 | An event of ours that is shallower than our join is an ancestor of it. | While the room catches up it is fetched, and cited by [the rule for rejoins](rejoining.md#citing-only-heads). |
| W206 | Our clock is ahead of all that we have signed. | The resident's answer has the member event that our join replaces. If that is ours and later, the join is signed once more. |
| W88 | An event dated within 3 s of our clock is new. | It is new if it descends from one that a client has sent here since the loss. That also lets a slow clock's news into timelines (W90). |
| W89 | A join that is hidden now was never shown. | The holder of a lost token is given a leave for it. |
| W36 | Without a sign, no device was lost. | After each start, the servers of encrypted rooms are told to fetch our members' lists afresh. |

For the key we rejected the file's date, which a copy does not keep, and "any key without a database", which would make every server with a provisioned key wait after its first join.
For the devices we rejected a digest between Wade servers, since plain peers need the EDU anyway. The price is one EDU for each user and server at each start, paced to 100 a second.

A clock that has gone back by over a day cannot be made up for, since peers bound a date by our key's validity. A change of state that would lose by its date is now refused with 503 (W61), unless the levels have changed since, or the room has no other server.

### Servers that waited for each other

With ten seconds for a slow peer, every founder in `smoke` and `wild-short` waited the whole ten, so we took that out (`e24c3a6e`, `3fb5d553`). The hang was older, and had cost each founder 1.5 s all along.
Servers that start together do not have each other's keys, and so do not know that they speak Wade. Each asked the others for their heads by `make_join`, and a template waited, like a user, until its own server had heard from its peers.
We had exempted the request for heads for just this reason, and had missed its standard form. A member's template is now made at once. A newcomer's still waits, since a real join should have the present heads.

Three smaller holes let a slow peer be passed over all the same:

- Once one Wade peer had shown us all that it had, the wait ended after 1.5 s whoever had yet to answer. That time now runs for each peer from its own answer, and is 10 s for one which says that it has events of ours.
- A room that stood still for 1.5 s gave up on a peer's heads. It now has twice what the peer took to name them.
- When our own machine stalled, the question and the probe ran out together. Those 1.5 s are now slept in sixteen steps, of which a stall takes one.

### One disk, many rooms

A lost event stopped only its own room from signing. The audit's `rewinds` had a server that suspected a loss and went on signing. There are two kinds of sign.

| sign | can it be made up? | what follows |
|---|---|---|
| A peer shows an event of ours that we lack, dated after our previous run began. | No, it has our signature. | As after a restore, for every room with other servers. |
| An older event of ours; a client's token from the lost time. | Any user can make up a token, and an old event may be one that an import or an earlier loss left out. | Each peer has 10 s at the start's question, in reach or not. |

We rejected ruling 13's endless wait for the second kind: one request with an invented token would silence every room whose other servers have died, until the operator acted.
Rooms without other servers are left out of the first kind too, or they would all fall silent for six minutes at a moment that nobody chose.

### Keys that Wade did not make

A server that has moved from Synapse has Synapse's key, whose version has a form of its own. Synapse too makes a key only for a database, so it counts like ours.
That leaves keys which an operator made, as for a store of secrets. If the resident's state has a join that the key signed before our database began, that is the sign.
If the resident has never heard of us, then an emptied server and a new one have the same disk and get the same answers. The first must ask every peer before it signs, for 10 s if one is dead, and the second must speak within 3 s. We serve the second.

### A lost event behind others' answers

We follow no branch that is older than our join, so a peer's head of that kind hid whatever of ours lay behind it, and cost 30 s of asking in vain. To cite such a head would take a witness's word, since it may be a planted fork.
An event of our own needs nobody's, so we walk back to find one, and cite only that. The walk waits for the second attempt: just after a join most peers name older heads, merely because they lag.

At first the walk ended after 1,000 events, and with 1,050 answers the next message did not follow the lost one. It cannot simply go on: behind a lagging peer's head lies the room's whole past, and we may never have spoken there.

| where the walk ends | |
|---|---|
| Where it meets a second walk, from our join | Exact, but a peer that lags by a million events costs 50,000 pages. It is used only if the resident is silent, or is the peer that names the head. |
| Where the state has no user of ours (not built) | A plain peer sends 19 MB for each question, and a silent user's join may be years back. |
| **Where the resident has the events that it has reached** | One `/event` for each 1,000. The resident's own heads lead to the rest. |

A witness has ten minutes and any other member 30 s, since a long branch and invented ancestors are the same answers.
Without the resident's answer we first gave up after 15 s, which was only another bound.
The walk then waited for each answer. Catching up makes it three times, so a silent resident held the first send for 53 s, of the 55 s after which it is refused. The resident is now asked beside the walk.

### A leave that the state goes back on

The audit's `restores` once had a sync go back from a user's leave to the join before it (seed 4201). The record was not kept. It was known that the join had been refuted, and that we had signed the leave on top of it.
A test of the engine gives just that: another user joins through a resident that has had the join after all. We then sign a second leave in the same commit, but not while we catch up after a restore.

To carry the first leave into the new participation would make it a head, and our events would cite a branch that nobody may be able to add. It would also mend only this way of losing a leave.
Instead a join that its user has since ended is never written to their membership record. The room's state has it until we may sign, which is true of the room.

## Two reports that did not recur

In one run of `chaos` a server that had joined again after an empty disk held 2,980 messages and did not show them. That is about every message since its join (80 s at 37.5 a second), and the lab pages back only until a page has no event of the run.
So one empty first page would give just that figure, as in `a_first_page_has_the_newest_messages_though_an_old_one_came_later`. That is an inference. We ran two small scenarios against `0def56d0`, with empty disks during partitions:
10 founders for 80 s (seeds 41104, 2 and 3), and 7 founders for 100 s and 5,000 events, with the disks lost late (seeds 4 to 7). `saved` was kept in all seven.

A returning user's sync once lacked two messages after an empty disk (W115). No seed or run of that was kept. We played the audit's `lost-disks` and `rewinds` on the seeds 4200 to 4202 at `ff0458ab`,
and `reaches-sync` held in all six, so we have struck it.

Those runs and three of `restores` brought back each finding that had been left untraced.

| check | cause |
|---|---|
| `descends` | No peer had named its heads within 1.5 s, though all were in reach. |
| `shown` | [An ancestor of our join was soft-failed](walking-ancestry.md#two-places-that-did-not-ask). |
| `sync-sender-order`, with `sync-no-repeat` | The disk was lost twice. A message that had been sent between the losses was taken for one sent since the second, so its descendants passed for news. |

## Whether it still stands

Tokens, catching up and confirming a join stand. For a room that we still know, [events now decide](who-is-in-the-room.md) who is in it, and no
poll does. A resident no longer passes on an emptied server's events, which [spread like any others](spreading-events.md). [docs/disks.md](../docs/disks.md) is the operator's guide.

## The first send in `fanout-gaps`

A server with an empty disk joins just as a partition heals, and its first send is held to 3 s. The scenario failed on that in a third to a half of its runs, and `d993fb32` shows the same waits.

The join takes 0.55 s, and the first round of asking for heads 0.6 to 0.9 s. If a peer still has a head from before our join, a second round follows after a pause of a second, so the message is heard after 2.8 s.
If that head is still there, its branch is searched and our last event is recovered, which takes 4 to 10 s in all.

| | runs in which a server needed over 2.9 s to catch up |
|---|---|
| as it was, with `d993fb32` counted in | 7 of 16 |
| a first pause of 0.2 s (`777a3cdc`) | 6 of 10 |
| that, and no recovery of an event that the resident shows to be behind our join (`3c850141`) | 4 of 8 |
| both, and one question to the resident for another peer's branch | 2 of 8, and at most 3.1 s |
| all that, and pages of 100 for the walk from our join | none of 5, and at most 2.25 s |

Most of these runs shared a busy machine. A shorter pause alone only made the search more frequent. Each lagging peer's branch leads back to an old event of ours, which is nearly always an ancestor of our join.
To show that took ten pages of twenty for each such peer, which probably outlasted the 0.6 s that we allowed. Now only the resident's own branch is traced. For any other it is enough that the resident has the event, as it already was for the rest of a branch.
The margin was still thin: the slowest of the last five runs left about 0.1 s. All peers now [share one walk from our join](bugs/each-lagging-peer-had-our-join-traced-again.md), and that left it thin. [The next section](#one-round-of-questions) mends it.

## One round of questions

In CI, `chaos-short` once heard a first send after 3.01 s, of which 2.37 s were catching up. Its log was not kept, so we played the same faults with eight empty disks, and read where each server's time went.

| | cost | now |
|---|---|---|
| Each peer whose heads we lacked was pulled from, one after another, though in a busy room those heads were on their way. So was each peer with an old head, which no pull brings. | 0.1 s for each peer | The heads are first fetched and sorted, from all peers at once. The wait for a peer ends as soon as its new ones are here. |
| An old head ended the first attempt. A pause followed, and then every peer was asked and pulled from again. | 0.5 to 0.7 s, and more as the pause grows | Its branch is searched at once, while that peer alone is asked again. Whichever answers first ends the wait. |
| The walk from our join began only after a first page of the branch. | a round trip | It begins with the head's own depth, so for a peer that merely lags it is all that is needed. |
| An old head that was our own was always recovered. | seconds | Only if the resident does not show it to be behind our join. |

To begin the search at the first attempt had failed before, since peers had caught up long before it ended. Racing the two keeps both gains. Nothing is signed on less than before:
each peer that answers must still have named heads which we hold, or have had its old branch searched.

| time to catch up, by turns on a busy machine | before | after |
|---|---|---|
| `chaos-short`, seed 1 | 0.92, 0.75, 0.84 s | 0.71, 0.44, 0.61 s |
| `fanout-gaps`, seeds 1 and 2, two servers each | 1.96, 1.22, 1.01, 1.08 s | 0.70, 0.88, 0.65, 0.67 s |
| eight empty disks, the five that are not named below | 0.40, 0.55, 1.33, 1.43, 1.61 s | 0.39, 0.32, 0.60, 0.60, 1.25 s |

The four changes were measured only together. The run of 2.37 s did not recur on either build. With eight disks, the other three took 1.1, 5.5 and 8.4 s before, and 5.1, 5.4 and 7.6 s after. The slow ones waited for a peer that was cut off, which alone may have our last event (ruling 13).

## When every peer says that it is not in the room

In seed 96000791 a restored server's only peer had an empty disk. Its denial was taken for no answer, so we signed nothing, and refused its join until we had caught up. Neither could move.

A prototype took any denial by all peers for having caught up, at the second attempt. We narrowed that in two ways. A plain peer's 403 means that it refuses our member, and so holds a removal which we lack:
only its 404 counts, or a Wade server's 403, since that names its heads even to a server that it has seen removed. And such a room is just one with no other server that we know of, so it gives callers the same six minutes.
