# What a bound must refuse

Whoever sends without end must in the end be refused, or have something dropped that we acknowledged, or be given space without end. We never drop.
So each bound is a choice between the other two, and these have no choice that harms nobody.

## Ancestors that a member invents

A plain peer serves a gap from its newer end, and nothing shows how long it is until its older end has come: depths and times are the sender's claims.
So any number of invented ancestors is also the beginning of some honest gap. A total would stop that gap for good, and [one did](long-gaps.md).
They are held to a rate, and [hold up nobody else's events](bugs/endless-ancestors-held-up-the-state.md) for longer than a withheld parent does. The same member could fill the disk faster with valid events.

## Events whose key never comes

An event without a key may be the only copy of a true one, and its key may come in a year. If old ones kept their places, an honest server that had once passed on 500 events of
dead servers would be refused every later one, even of a server whose key is only a minute late. One outsider could bring that about for all strangers. So they give up their places after a week,
and stay.

## A backlog whose states have expired

Its events were acknowledged, and a server that has their parent or state may come back. So they stay pending, and each lost parent is asked for every two minutes. Beyond a tenth of a member's quota they
are shelved. Fewer stay in memory, since only there are they shown and passed on.

## One user of a server that has one queue

A transaction is taken or refused whole, the specification has no answer for a single EDU, and Synapse sends nothing else until it is taken. So one user's flood must be stored at any rate,
or acknowledged and dropped, or delay that server. It is delayed. The other users' EDUs and all events of the refused transaction are taken at once. Wade itself sends EDUs apart from events.

## Answers to a query for keys

A client is given all servers' answers together, so they wait in memory, and a hostile member has any number of names. Beyond some number of answers one must make way. An honest one that is
the largest [both in all and for each user](bugs/many-names-crowded-out-an-honest-servers-keys.md) looks like the worst of them, and a rule that spared it would spare an attacker who copied it.
Its server is listed as a failure, which has the client ask again.

## Strangers' message IDs

A repeat of a to-device message is known by its ID, and names are free, so the list of strangers' IDs needs a bound (W120). Evicting the oldest of 4,096 delivered a message twice. Keeping any number for an hour
only moved that, since Synapse backs off for up to a week. Now an ID stays for 30 days at least, and a further stranger is refused while the list is full. It loses nothing by that:
a stranger sends keys for a room that we have yet to join, and is no stranger once we have.

## Keys that a member invents

One member could use up the kept keys of the whole server, and all of a room's memory for what witnesses say of dead servers (W183).

| option | why not, or why |
|---|---|
| Forget the oldest testimony | A liar could flush an honest witness's word, and be believed while that witness is down. |
| Move it to the disk | Names are free, so that only moves the bound, and every look-up could then block. |
| **A share for each member, and a reserve for each room** | It is how every other quota works. Greedy members get half of a room's 64 MiB between them, and any other still has 1 MiB, which is some 300 dead servers. |

The first two were not built. An objection that came over the bound used to erase a server's testimony. With shares, a second member could then have begun it afresh, so it is now kept without its keys.
An attacker with 33 names that each bring events can still use up one room's memory, though no other room's.
