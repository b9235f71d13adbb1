# Witnesses are never counted, and never speak for a server that answers

## The problem

[Keys from witnesses](keys-of-dead-servers.md) had grown into a vote: two witnesses beat a live owner, and the answer to
`make_join` named the witnesses. Names are free. One outsider with two of them refused a join, left behind a key for
the room's creator and one for us, and then read an invite-only room.

The same design failed the other way too. A join needed the keys of dead servers, so it waited for witnesses, and one
member whose key nobody had kept the room partial for ever.

## Options

| | why not, or why |
|---|---|
| Ask for three votes, or a majority | The attacker takes a third name. |
| Trace who named each witness, and count each namer once | A moderator can make moderators, so the trace would have to follow the room's history. |
| Only owners and configured notaries | A room with dead servers would depend on a notary, and none is configured by default. |
| Count nothing: a key holds while every witness that knows its owner lists it | Chosen. More names gain a liar nothing, and one honest witness is a veto. |

## The choice

The rules are in the [threat model](../docs/threat-model.md#false-keys). Three things follow from them.

- **A join asks no witness for a key.** Owners get 400 ms, and what is still keyless is held as unproven. An event's ID
  is a hash, so a witness that lists it says as much as one that vouches for its key (ruling 4). No key is learned
  second-hand before we are in the room, so none can outlive a failed join.
- **The audit no longer counts either.** One witness that denies an event in doubt is enough.
- **Strangers' keys are cached and not stored,** in 8 MiB, and their requests for keys have a budget of their own.

The price is that a lying witness has a veto too: it can deny a dead server's key. We would rather lose a dead server's
messages than accept any that it never sent. New events from a server that we know only second-hand also cost one
request to it.

## What failed

Unproven events are a door, and each attack on it was written as a test.

- An event that cited an unproven leftover of a failed join was accepted, in the very step that rejected the leftover.
- A resident listed a message and a state event in the creator's name in the auth chain of our join, under a key that nobody has. No
  state had them, so no witness was asked. It then cited them in an old event of its own, and served them as history, which showed
  whatever was held. The creator's server was up and honest throughout. Now only state events can be unproven, and history shows
  one only if a key verifies it or the state at our join rests on it (`3c78307`).
- An event that was taken unproven while its owner was merely slow has to be checked again when the key comes.
- If any witness's silence removed an unproven event, a liar could remove a dead moderator's bans while it knew their
  key. So a witness is asked for the key before its silence counts.

**A small room has no witness at all.** Where the founder is the only moderator, its server has nobody to ask. If a server
joins and dies while the founder's is down, its events can never be verified, and later changes of state wait behind them for good.
That was 12 of the 35 failures in 9,000 seeds of the simulator.

| | |
|---|---|
| Any member's word, where no witness knows the owner (not built) | Any member could speak as a dead administrator whose key is lost. An upgraded room's power levels often name one. |
| The word of the member that brings the event, for a server that the room has never heard of (built, and removed) | It cured most of those seeds, and I thought that it gained a member only a name without power. But the name can be that of a well-known server that we cannot reach just then, and each invented key stays on our disk. |
| Only a witness or a notary (chosen at first) | We would rather lose a dead server's messages than accept any that it never sent. But it lost far more than those: every later change of state waited behind them. |

Fetching the keys of the servers that the power levels name, before they are needed, still left this the largest class of failures.

## A server that is beyond proof

An honest member that passes on the events of a server which came and died looks exactly like one that invents them. No rule can take the first
and refuse the second. What can be chosen is how much the invention is worth, and what undoes it.

| what was wrong with the bringer's word | what answers it |
|---|---|
| The name may be that of a server which is merely out of reach. | It must have been so for ten minutes, and be so now. If it ever answers, what rested on a false key is withdrawn, on its word alone. |
| Others may know better. | Any key that we, a notary or a witness has ends the matter. Eight more members are drawn, and one that differs is a veto, which is remembered. |
| The server may have members in our state, taken without proof. | A signature fits only one key, so the key must verify their member events too. |
| It may be a dead administrator. | The event must need no power. |
| Invented keys stay on our disk. | 16 a day for each member, and 128 in all. |

What is left is that a member can speak in the name of a server that nobody has met and that stays down. I accept that, since the alternative
lets any server split a room for good by joining, speaking and going away.

Whether an event needs power is judged by the current levels, since the ones that it cites may not be here yet. That is not safe for the events
whose effect depends on the cited levels: power events, which resolution orders by them, and redactions. Those never qualify.

In most of the seeds that still failed for a key, a witness held the event and had no key to give, because it had that only second-hand or had lost it.

| | |
|---|---|
| Let the key use power if it fits an event of our state (not built) | A member forges the administrator's join, which needs no power. On the next newcomer that join is in the state, and fits. |
| Have witnesses pass on second-hand keys (not built) | It needs an extension, since a notary's answer names no room, and does not help where the key is lost. |
| Take any event from a witness (built, and removed) | It cured nearly all of them. I argued as ruling 4 does: a witness that would lie about the event could as well invent the key. But that is true only of a liar. |
| **Take from a witness only what needs no power, and only if nobody has a key** | Chosen. It gives nobody more than a member's invented key does. |

An honest witness passes on keys only from their owners, but it passes on events that it took on anybody's word. So a member without power, through whom a moderator had once
joined, had the moderator's server take power levels in a dead administrator's name, and every other server took them from there. A review found that, as a test.
It also found two ways round the comparison with our state: to vouch for the true key beside the invented one, and to strike while the state is partial and omits the member.
So one and the same key must verify both, and nothing is taken in this way before the state is full.

A server also no longer serves what it takes for a forgery, or holds only because some resident sent it.
A dead moderator's use of power is still lost where no notary or witness has the key. The log says so, and it is P3 of [the limits](../docs/design.md#the-limits).

These are fresh seeds with the twist `deaths`, and their failures of every kind. Other cures came with each build but the second.

| | seeds, about | failed |
|---|---|---|
| before | 4,100 | 15 |
| with members' keys | 8,000 | 21 |
| with any event on a witness's word | 19,500 | 18 |
| with no power on anybody's word (`1ed0909` and later) | 16,800 | 4 |

Two of those four are a dead moderator's use of power.

## A witness's word that outlives it

Three cures were weighed for a dead server whose key no living witness has.

| | |
|---|---|
| Ask the moderators of whom our state has no member event | Built, [for public rooms](bugs/an-outsider-in-the-power-levels-vouched-for-keys.md). The power levels trust them already, and their joins may lie behind the dead server's events. |
| Let members carry a moderator's signature | Built. Whoever answers a key query signs the documents. In its rounds of repair a server asks each moderator's for those of the servers with power, and of all in a room of up to 128. It passes them on, and they count as that witness's word, under the same rules. |
| Bind the key into the join, or into the power levels | Not built. A forged join would carry a forged key. No rule protects a field of the power levels from a lesser moderator, redaction removes it, and Synapse would not write it. |

**What cannot be cured.** Suppose that no witness saw the key, or that none who did has left a signature with the member that brings the events. That is so if a server joins through
an ordinary member, and dies while the moderators are away. Then two worlds give us the same bytes. In one, the dead server signed and the member passes it on. In the other,
the member made a key and signed everything itself, in whatever name it likes. Any rule that takes the first takes the second, and more members prove nothing, since names are free.
So the member counts that join and we do not, unless a notary has the key.

## Whether it still stands

The first half does. Members' word for a server that is beyond proof [has been removed](bugs/anybody-speaks-in-a-dead-servers-name.md): the name that it gave away
could be a bank's, or ours. What made it seem necessary was that every later change of state waited behind such a server's events, and [that is mended](bugs/one-keyless-event-freezes-the-state.md).
