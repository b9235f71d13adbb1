# The state behind a join comes from peers, one boundary event at a time

## The problem

A join cites some of the room's heads, and later events cite the others. Those do not descend from the join, so the
state at the join says nothing certain about them. We call an event a *boundary event* if it is from before our join and
we lack its parents. We expected a dozen for each join. In the full-size room at its peak there were 81 to over 124.

## Options

| | cost | when it is wrong |
|---|---|---|
| Follow the parents | the room's whole history | never |
| Assume the state at the join | nothing | exactly when a ban is in flight |
| Ask a plain peer for each | 19 MB for each | if the peer lies |
| Ask Wade peers for each, as a difference | 214 requests for one join, which kept the room partial 8 s longer | if all witnesses lie |
| Ask Wade peers for all at once (`a08d43f`) | one request for each witness: 78 boundary events had 4 states, and 72 had 4 | the same |
| Group events by the state events among their ancestors (not built) | a second of history | rarely, and silently, since resolution depends on the order of merges |

To tell whether an event is from before our join:

| | |
|---|---|
| By `depth` alone | Tried. A server that lags makes shallow events, so all 18 joiners in the lab's crash runs lacked 2 to 40 events sent after their join. |
| By depth and time | Chosen for deciding what to fetch. Either claim can be false. |
| With a margin for clocks | Three hours of the busiest room are three million events. Not built. |
| Ask a Wade peer | Exact, but the promises must hold among plain peers too. Not built. |

## The choice

We assume the state at the join for the provisional verdict only, and ask peers for the true one (`28e3402`). Wade
witnesses are asked about all boundary events at once. Our users' events never cite a head that rests on an assumed
state: if nobody could ever supply the true one, their message would be stranded.

Among plain peers each of 65 to 96 boundary events still costs a whole list. Reading the lists was 4% of a joiner's
profile, and comparing them with our state 48%. Each list is now compared with the one before, which took that to 2%
(`b133446`).

Backfill checks what depths and clocks claimed (`5edd978`). From 30 s after the resync it walks back unasked, for 2,000
events at most, until each branch has met the join's ancestors.

## What failed

**Our own events forked from the join.** In a busy room every head rests on an assumed state within a second, so our
events cited only each other and carried the state as it was at the join. Every event that cited one was a merge of all
that had changed since: over 300 events, where others had about ten. With any head allowed, re-authorizing 83,000 events
took 13 s instead of 49. On a slow machine it was a cliff: both joiners of `late-surprise` fell from 450 events a second
to about ten, and one had 34,000 pending. The costly merges were 350 entries wide, up to 20 a second at 15 to 70 ms
each. A larger allowance saves none of that work, and an approximate merge would still leave the exact one owing. So
after 1,000 events we also cite what the resident has built on (`b133446`). It could strand us anyway, since it chooses
the join's parents.

**We exempted the join's own parents** from the rule on assumed states, reasoning that the room cannot turn full without
them. It can, and that cost a message.

**We took a childless boundary event for a head.** The random tests failed on 4 of 1,500 seeds, the first being 32: a
rejected event had cited something ancient, whose state we then resolved into ours. Deciding by depth and time brought
that bug back on seeds 4,629 and 29,733. We then *presumed* old events to have descendants, and added ways to raise one
to a head on a witness's word (`cca1628`, `095c127`), to depose it again (`5edd978`), and to check it for children among
4,000 rows (`5fa77b4`). Each cured its seeds and left others: 7 of 2,000 failed, and with a clock jump in nearly every
seed 5 of 4,744. In one, a false head spread from witness to witness and reached five servers of eight. The mistake was
to guess at heads at all.

**We stopped assuming states once the join had its own,** so that invented events could not keep a room partial. A
newcomer then read nothing for 8.6 s behind a silent witness. After a healed fork one had 193 boundary events with 94
states, and silences of 2.2, 2.0 and 1.6 s. Assuming for two more rounds (`31d66d7`) left no silence over 1.0 s in one
run, though three other seeds had none over 1.3 s before. Once the room was full, four of 52 newcomers still stood still
for 6 to 10 s.

**We took a state that every peer denies for an invention.** But Synapse gives no state at an event that it has
rejected, so a member who cited one stopped every newcomer among plain peers. Our tests missed it because Wade does give
it. We then asked about the event's children, at a minute for each generation and 69 s in the test (`e973913`). That fix
broke 2 random seeds in 300, and 3 in 800 more, before it was right.

**We never asked the server that had handed us the event.** In one room only the founder was old enough to know the
state. A witness is now asked even then, after eight failures (`f7b8116`).

## Whether it still stands

Boundary events and peer-supplied states stand, but a plain peer is now asked for [fewer lists](fewer-lists.md). Guessing at heads and the rounds of assuming are gone: forks are merged
by [a dummy event](merging-forks.md), and [messages do not wait long](showing-messages-early.md) for a state.
