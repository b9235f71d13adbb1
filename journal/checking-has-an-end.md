# Checking has an end

## The problem

After a storm, 43 of 44 newcomers refused joins for the whole two minutes that a room may await its witnesses (W138). They then
downloaded a plain peer's list of 20 MB every 30 s, for over half an hour. In a raid one asked for 900 to 1,900 states. The logs show four causes:

| | |
|---|---|
| The room awaited *every* witness. | Plain ones are asked 30 s apart, and a dead one never answers. |
| A Wade witness waited behind the first panel. | If that had a plain server, the cheap answers came 30 s late. |
| Up to 32 senders were heard besides. | Among plain peers each is a whole list. |
| In a raid nearly every state beside the join decides who reads, or rejects an event. | Each of 131 to 145 states was asked of each server, one at a time. |

## Options

| whom a large room asks for the states that one descendant cannot stand for | whole lists | misses |
|---|---|---|
| everybody, as before | states × servers | nothing |
| nobody | one for each witness | any lie that has lost by the common descendant, and has shown a message to the wrong reader |
| **every Wade witness, and plain ones until a second witness agrees** | one for each witness, and at most one for each state | such a lie, if two witnesses tell it and the honest ones are all plain |

To pass over the dead I first meant to make the cheap request before each hearing, and to ask only those that answer it. But some proxies
refuse `/version` alone, and Complement fails on a request that it does not expect. So the roll is called only once a hearing has failed or
has taken a second. It decides only whom the room awaits, and an absent witness is still asked again.

## The choice

Ruling 24. The state's source is one of the two witnesses, and the rest of `via` adds nothing to it. So one moderator's server that
agrees opens an open room. Once any witness has corrected the state, or differs, somebody is wrong, and all that are there are awaited.
One plain sender is still heard, since a resident that lies about the state may lie about who the moderators are.

When a mere member lists the state at the join first, the witnesses were all asked for their lists at once, for each parent of the join.
They now take turns of 3 s, and the one that answered last goes first.

In a raid of one minute (seed 52001) a newcomer had asked each plain server that it heard for 131 lists. Now it asks each for one.

## What is left

A witness that has failed is asked again for about an hour, at growing intervals, since it may be the honest one. That costs a failed
request each time. A room is open by its own state, which is the very thing in question: a resident that lies about the settings, and has
an accomplice among the moderators, opens the room until an honest witness is heard.
