# Two judgements for each event, and a state told at each edge

## The problem

During partial state we must judge events without the members. When the members arrive, every such
verdict may be wrong, and so may everything that rested on it. Meanwhile 300 events a second keep
coming, and our own users' messages must survive whatever we find.

## Revising in place, or beside

Synapse rewrites each event's state in place. If we did, a new event could have one parent with full
state and one with partial state, and resolving those two means a conflict in 290,000 keys. Stopping
the room while we catch up avoids that, and is the stall that we exist to remove.

So an event has room for two judgements, *provisional* and *settled*, and states of the two kinds are
never resolved together. Live events go on being judged provisionally. A second pass follows them
through the log, 500 rows a turn, writing settled judgements and keeping heads of its own. When it
catches up, one commit swaps the heads and the state and lists what is withdrawn. A crash before that
commit loses nothing but the pass's position.

## The edge of a join is ragged

The join cites some heads, and later events cite the others. Those do not descend from the join, so
the state at the join says nothing certain about them. We call an event an *edge* if it is from before
our join and we lack its parents. Its parents are not followed; a peer is asked for the state
before it.

Assuming that this state equals the one at the join would save 19 MB for each edge, and is wrong
exactly when a ban is in flight. We use that guess only for the provisional judgement. Three rules
keep a hostile server from using edges against us:

- Our users' events never cite a head that rests on a guess. If nobody could ever tell us the state
  there, their message would be stranded with it. I exempted the join's own parents, reasoning that the
  room cannot turn full without them. It can, when told the state at the join itself, and a review
  found the story in which that cost a message.
- Guessing stops once the join itself is settled. Otherwise a stream of invented edges could keep the
  room partial for ever. (It now goes on [a little longer](272-guessing-for-two-more-rounds.md).)
- An edge that nobody vouches for is set aside: it and its descendants are withdrawn and wait, and
  the room turns full without them.

Our users' events also take their `auth_events` from the resident's state and their own changes
only, so that a forged power-level change cannot take them down with it.

## A wrong guess: an edge with no child is a head

That is the definition, applied to the events we hold, and it was the first implementation. The
random test of partial joins failed on seed 32, and on 4 of 1,500 in all. Each time a *rejected* event
had cited something from long before the join. We fetched it, saw no accepted descendant, made it a
head, and resolved its ancient state into ours. Everyone else knew of its descendants. A banned user
could have done that at will.

Now an old event that only another event brought up, or that a third server relayed, is *presumed
past*: it counts through its descendants and is never a head. What remains is an old event that its own
server pushes to us as if it were news. The standard protocol gives no way to tell that from a slow
server's honest message; nor does comparing heads, which can only
raise an event that was presumed past ([106](106-an-old-head.md)). So that is now presumed past too
([111](111-what-lies-behind-an-edge.md)).

## Another: an event is old if it is shallow

We first drew the line by `depth` alone, and every test of ours passed. The lab's crash runs did not:
all 18 joiners in them lacked between 2 and 40 events that were sent *after* their join. A server that
has fallen behind goes on making shallow events. We took the newest of those for an edge, asked for the
state there, and never fetched the ones before it. The state was right and the messages were lost.

Now an event is from before our stay only if it is both shallower and older than the join. A sender
whose clock is slow *and* who lags can still slip through; see [111](111-what-lies-behind-an-edge.md).

That fix brought the first bug back, for an ancestor of the join whose sender's clock was fast. The 1,500
usual seeds passed; seeds 4,629 and 29,733 did not. Whether to *follow* an event's parents now depends on
depth and time, and whether it is *presumed past* on depth alone.

## What edges cost

We guessed at a dozen or so edges for each join. In the full-size room at its peak there were 81 to
over 124, at 19 MB each from a plain peer: see [009](009-the-baseline-in-the-lab.md).
