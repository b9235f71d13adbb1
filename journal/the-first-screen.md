# A newcomer's first screen of history

## The problem

The join returns in a second, and the room is then empty for 5 to 10 s. The lab's `history_within_ms` asks for the right 20 messages within 3 s. The floor is the join itself, since a Wade resident's feed brings 20 old events.
But [no page is given before its order is known](the-order-of-history.md#no-page-before-its-order-is-known), and at 300 messages a second some 75 events from beside the join turn up within 1.5 s. Each leads to parents that may belong on the screen.
So the screen waits for two rounds of backfill, and each waited in turn for the page, its senders' keys, their member events, and the room's writer.

## Options

| | |
|---|---|
| Answer with what is held | 0.4 to 0.6 s after the join in a trial, but the page can skip messages. |
| Give the rows that are too deep for any missing event to descend from | A generation has about 14 events, and only the last one is safe. That is no screen, so it was not built. |
| Ask a plain resident for 32 member events at a time | It gained nothing in a trial, and Synapse limits the rate. |
| Have the feed bring the side branches' parents, and settle the gap by it | The only one of these that could reach the floor. It led to [what stands now](#history-ends-at-the-offer). |
| **Shorten each round** | Built first. It still serves after a rejoin, and through a plain resident. |

## The choice

- The member events are fetched while the keys are found. A plain giver is not asked for them: each sender's own server is, all at once.
- The resident is asked for its heads, and [about our own keys](bugs/a-long-history-hid-a-setting-that-lost.md#a-stay-that-we-do-not-know-of), beside the first page.
- A page has our users' share of the writer, and a newcomer's scroll does not begin with a second of unasked backfill.

## Measurements

One run each, with 240 servers at 300 messages a second. The whole lab shared three cores of a machine at a load of 75 to 165, and the earlier build logged more. So these show where time goes, and not what each change gained alone.

| | before | shorter rounds |
|---|---|---|
| first screen, Wade resident | 4.4 s | 4.0 s |
| its first round, from the page to its rows | 1.3 s | 0.5 s |
| first screen, plain resident | 8.8 s | 8.9 s |

Those logs showed a mistake in the second build. It took every busy page for one that [leaves out a branch](the-order-of-history.md#a-branch-that-a-page-leaves-out), and asked other servers for it too. That cost 1.0 s of the 4.0, and up to 2.8 s of the 8.9.
In the full-size room on a quiet machine, the screen took 2.7 s through a Wade resident before that check, and 4.9 and 5.0 s on a build that had it among other changes.
It no longer does, and the heads are now asked for beside the first page. Neither of those two changes has been timed.

With [every left-out branch sought](the-order-of-history.md#a-branch-that-a-page-leaves-out), one such run each at a load of about 80 took 3.4 s through a Wade resident and 7.1 s through a plain one. The old build was not timed beside them.
Asking the plain resident for the page's parents took 0.9 s, within the 1.8 s of its verification. Those logs, and a storm's, showed two more wastes:

- A page that only gave their places to events which were shown already added no row, and so counted as a failure. Four more servers were then asked for the same stale frontier, and a dead one cost 10 s. A frontier that has moved now counts as progress.
- A resident whose page once took over 5 s, verification included, was asked last for five minutes, after members drawn by lot. It now gets its place back when that page is used.

Neither change has been timed.

## Whom a page is asked of

In [a full-size storm](the-storm.md#on-twenty-machines) one newcomer's scroll ended 499 messages early. Its resident's first page had come after 3.8 s and waited 7.7 s for keys, so the resident counted as silent.
Later pages were asked of members by lot, a third of them dead, and each that did not refuse the connection cost 5 s. Two in a row used up the 10 s of a request, whose page was then empty.
Reading showed a second way to an empty page: a scroll that waited for a side branch gave up after three rounds, though each had brought history. That log has a dozen rounds, so it may have been either.

| | |
|---|---|
| Ask all five servers at once | Not built. Each page would be sent and verified five times, and plain peers do not expect it (ruling 10). |
| Ask only the witnesses | Not built. A branch that they lack would never be found. |
| Draw the lot only among members that have answered us in ten minutes | Built for rooms with twenty such members. With fewer, the same ones would always be asked, so there they come first and the old lot follows. |
| Ask the next server after 1 s, unless the page has come | Built. A page that waits for keys keeps its 5 s, since another server's would wait for the same keys, and its giver is not held to be slow. |
| Go on for 30 rounds while a page has not passed a single row | Built. A filter that passes nothing still gets its answer after three. |

A server that was merely overtaken is asked later next time, but is still asked for content and states. Only 5 s without a page make it silent.

## In a storm

A first page had about 80 new events and 120 member events, and took 0.9 s to verify. It also went seven generations deep, so any late branch had more rows to unsettle. A newcomer now checks only the top of a page:
what belongs among the rows that it has, the rest of a screen, and eight more. In [seed 64001](the-storm.md#reserves-at-full-size) most rounds so had under 25 new events.

That is not enough. The median was 5.2 s, and one of fifty came within 3 s. Every newcomer needed a second round, for branches that the feed brought during the first, and the first page came only 0.7 to 2 s after the join, while the room was coming for its key.
So the screen must be settled before that rush, by the feed. The resident would list the side branches with the history, and a branch that is too shallow to belong among the rows would not unsettle them.

A test that failed once under load showed another wait. A scroll that had asked the resident just before the feed's history came went on waiting for that answer. It now reads its page again at once.

## The member list

Element then asks for all members, and froze for about 50 s on 180,000. Ruling 7 now refuses that list to a browser. In a room of 36,000, Element 1.12.38 joined, showed the count, the speakers' names and the history, and sent a message. Its longest task took 0.9 s, and its heap 58 MiB.
To refuse every client would be simpler, but matrix-rust-sdk cannot look up one member without the list.

## Against the release, by turns

`lone-join` ran on a quiet machine of 32 cores, with one lab for both builds, on seeds 67001 to 67003.

| | `0def56d0` | `15789e96` |
|---|---|---|
| speaks | 1.55, 1.88, 1.66 s | 1.32, 1.72, 1.69 s |
| converses | 5.88, 8.87, 6.73 s | 2.80, 4.33, 2.35 s |
| full state | 25.6, 24.1, 23.5 s | 22.4, 21.3, 21.9 s |
| its CPU | 44.8, 42.4, 40.9 s | 37.7, 34.0, 36.9 s |
| the newcomer's memory | 325, 349, 332 MiB | 288, 289, 283 MiB |

## History ends at the offer

A prototype had the feed bring the 24 deepest events, side branches included, and settle the gap by them. Alone that took the screen from 3 s to 1.1 s. But in `storm-small` four screens of twelve were out of order.
At the peak, 20 to 40 events reach the resident after its offer, and are dated before the join. By depth and date they are history, and they descend from the screen. No way of fetching them faster mends that: they must not be history.

| | |
|---|---|
| Leave the boundary, and have backfill put such events after the join | Not built. Rows that rest on estimates would lie among those that a re-authorization reads. |
| Lower the boundary's depth to the screen's last row | Not built. That depth also says which events may be heads, and no resident's word may decide that. |
| Learn the screen from the feed's first page | Not built. A push can come before that page, and an event would be history at first and news later. |
| **The offer names the screen, and the greatest depth of all else** | Built. It is known in the commit that makes the join, and costs about 1 kB. |

An event that is deeper than that and not on the screen then counts as if it were dated after our join. That way is well trodden, by every server that lags. The resident's word is a record of its own, so a stored boundary means what it did.
The rest of the gap is unsettled as before. Only a page's floor is never above the screen's last row, and a newcomer's page ends there, or it would wait in the rush for rows that nobody needs yet.

The feed also names the shallower events that its resident got after the offer. They are news too, and no page waits for backfill to prove that. This is what lets a slow clock's message into a sync.
A resident that lies can have up to 96 generations of history fetched as news. It could already choose our join's depth.

Each row is one run of `lone-join` with seed 1, on eight cores of a machine at a load of 90 to 170. Joins returned after 1.1 to 1.2 s in all.

| | first screen | first message read |
|---|---|---|
| before, and builds that differ in other ways (nine runs) | 2.5 to 4.7 s | 1.2 to 2.4 s |
| the offer names the screen | 2.08, 2.55, 1.09 s | 1.95, 2.30, 2.18 s |
| with the three changes below, which were not timed apart | 1.36, 1.17 s | 1.56, 1.37 s |

| `storm-small`, one run each, all screens right | median | worst |
|---|---|---|
| old newcomers, new resident (seed 1) | 1.82 s | 2.62 s |
| new newcomers, old resident (seed 1) | 1.97 s | 2.79 s |
| the offer names the screen (seed 1) | 0.76 s | 0.83 s |
| with the three changes (seeds 2 and 3) | 0.86, 0.76 s | 1.00, 0.81 s |

### What failed

**An old event stayed just before the join, and the page waited for its place.** It was to be moved below the screen unless a parent had a later place, and the hidden row of one of the join's parents often has.
It now takes its ancestors along. The random test found two more such events: one that was in the frontier already when it was shown, and one that backfill had shown and that entered the frontier again.

**The first page of news had become stale.** Its eight events used to be dated after the join. Now they were the first eight after the offer, which a busy resident gets 0.1 to 0.3 s late, so all were older than the user's request.
The next page waited for keys in the rush. The first now goes on until it has eight that are dated after the join, or a hundred in all.

**Our own handshakes waited behind the rush.** Twelve have places of their own, but a newcomer asks some sixty servers for keys at once, and the rest shared their threads with 2,400 callers. Each side now has its own threads.

**A lower priority for the callers' handshakes** gave screens after 1.01 and 1.16 s, reading after 1.27 and 1.38 s, and hearing after 1.51 and 1.40 s. That is within the noise, and a starved server would keep its callers waiting longer. It was not built.

### A late key cut the screen short

In a full-size storm (seed 99101) the feed added only 0 to 4 rows for eight of fifty newcomers, 1.2 to 1.6 s after their joins. Their screens took 5 to 103 s, and two never came.
The first guess was a late page, whose events had been placed otherwise meanwhile. But all eight pages had come by the time the join returned, and each then took over a second, which is the feed's whole wait for keys.
All had joined within 1.5 s. Six had verified exactly 49 events of a page with 23 of history, where two neighbours with 22 had 49 and no wait. So one event lacked its key, and no member event came with it.
That suggests another newcomer's join, whose server the whole room was calling on. The logs do not name it.

The screen may not pass such an event, and the feed then dropped it. The rest was left to backfill from an overloaded resident, and the rush had unsettled that.

| | |
|---|---|
| Wait longer before showing any of the page | Not built. A dead author would hold up the rows above its own, and the pages of news behind it. |
| Take the resident's word for the key | Not built. That proves no change of state in history (ruling 32). |
| Search again and again | Not built. A dead author would be asked every second, after each join. |
| **Keep the page for 15 s, and give it again when a key has come** | Built. The first search runs on, so it costs no request. |

An end-to-end test holds one author's key until the feed has given up, and lets no backfill through. No storm has been run since, and the logs do not say why backfill took 100 s or failed for three of the eight.

### Senders that stall

In the first full-size `storm-among-the-slow` (seed 99103) half of the first screens took over 12 s, and the last 151 s. A tenth of the live servers stall or crawl there, and so does the notary. The logs show two causes.

**The feed took no second-hand key.** It brings news too, for which none may count, so its screen ended before a stalled sender's event for good. Backfill may take such a key, but it fetched the page again, and then each sender's member events a step at a time.
In a small run with two mute senders that page was verified after 2.1 and 2.8 s, and had its rows after 3.7 and 10.5 s. The feed had brought those member events already.
So the witnesses are now asked for the keys while the owners have their last second, and what is still keyless and older than the join is then stored as a page of backfill would be.
An end-to-end test hung without that, and a small run keeps all promises with it. Its gain has not been timed, and no storm has run on it.

**The resident itself lacked events,** probably for want of the same keys. Its offer then names no screen, which seems to have been so for 17 of the 50, with most of the slowest among them.
Each of their pages [left out a branch](the-order-of-history.md#a-branch-that-a-page-leaves-out), so other members were asked in turn, up to 78 times. That is not mended. An offer could name a screen in spite of a parent that is lacking, if that parent were news when it came.

Thirty-four newcomers were heard late. Most waited 0.4 to 3 s, and two 7 s, for [their coordinator to take the message in](before-the-rush.md#in-a-storm), and nearly all had the same coordinator.
Those of 97 to 148 s had been shared out within 3 s. Whether their drawn peers were among the stalled is not traced.

### What is left

- A lone newcomer now converses when it is heard, after about 1.5 s. The answer to `send_join` has since been [sent sooner](before-the-rush.md).
- A rejoin has no first screen. A plain resident's is since [had by `/backfill`](before-the-rush.md#through-a-plain-resident).
- If the last event of older history is dated after our join, a page that has it still waits for backfill.
- A request for a page makes some fourteen trips to the store's threads, and in the rush each can take 0.1 s.

## A plain resident, and Wade witnesses

In `wild-short` one join read its first message after 3.2 to 3.6 s in three of four runs on a busy machine, and after 1.8 s on a quiet one. Its resident is plain, so the join took 1.4 s, and there was no feed.
The ancestors of the first pushes were then fetched a generation at a time, each with its member events. Those are asked of one Wade server, drawn by lot, and 1.95 s into the join that one was cut off.
Its batches failed only after a second, and the room is closed, so nothing was shown early meanwhile.

| | |
|---|---|
| Ask a second server beside a late batch | Not built. It would save 0.6 s of the wait, and in a storm every batch is late. |
| Sweep by `/backfill` in small rooms too | Not built. Plain peers do not expect it (ruling 10), and it brings no member events. |
| Ask a Wade witness for the feed | It needs only to hold the join, and gives those events with their member events in one request. But its page came 0.1 s before the cut, and it was the one to be cut off. |
| **Ask two, and go on with the quicker** | Built. The first message then comes half a second after the join, whichever server falls silent and whenever. |

| that join, in seconds | returned | read |
|---|---|---|
| before, on eight cores of its own | 1.35 | 1.82 |
| before, on a busy machine | 1.44, 1.62, 1.58, 1.61 | 3.49, 2.15, 3.22, 3.59 |
| one witness, on eight cores | 1.36 | 1.86 |
| one witness, starved at a load of 170 | 1.86, 2.01, 1.74 | 2.72, 3.01, 2.31 |
| two witnesses, unoptimized, on eight cores | 1.41, 1.39, 1.38 | 1.93, 1.83, 1.87 |
| the same on two cores, so that the cut comes before the feed | 1.67 | 2.32 |

So the usual run is no faster, and a slow one no longer loses a second to the cut. In two of the starved runs another join broke the 3 s, having taken 2.2 and 2.9 s to return.
Of the join's 1.4 s, 0.4 s are a wait for the keys of the answer's signers, some of which are dead. A batch of member events that goes to a silent server still holds up a closed room's later messages for a second.
