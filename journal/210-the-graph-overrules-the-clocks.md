# The graph overrules the clocks

Of the simulator's seeds 4,000 to 6,000, seven failed. Six had a wrong clock. The horizon ([006](006-edges.md),
[111](111-what-lies-behind-an-edge.md)) calls an event old if it is both shallower and earlier than our join, and
a clock can make that wrong either way.

- **New, and taken for old.** Its parents were not followed, so events that were owed to us came only if a user
  scrolled back, and not even then if the edge was hidden. The simulator had been excusing the first half.
- **Old, and taken for new.** An ancestor of the join, passed on by a peer that was catching up, became a head. Its
  ancient state was resolved into ours, on our server alone.
- **Both on one branch.** Our false head kept the true one from being raised, since no peer ever named all of ours.

## Options

None of these was measured.

- **Depth alone.** Then a lagging server's events are all edges, and count only once cited. That is the common case.
- **A margin for clocks.** Three hours of the busiest room are three million events.
- **Ask a Wade peer which events are ancestors of our join.** Exact and cheap, but one of the failing servers had
  no extensions, and the promises hold among plain peers too.
- **Keep the guess, and check it by walking.** Chosen. Backfill already walks down from the join, deepest first.

Backfill now notes which of its frontier the join leads to. While there is an entry that only an edge leads to, or
news shallower than the walk has come, it goes on unasked, from 30 s after the resync. A shallow head that the walk
meets has a descendant, so it is presumed past after all and the log is reviewed. A branch that descends from anything as
deep as our join is left alone, or one lie about depth and an invented edge could depose the room's real heads.

The walk stops at 2,000 events, since anyone can push an ancient one. Beyond that the clocks have the last word.

Raising a head no longer looks at times either. An event is no ancestor of anything shallower, so each of our heads
need only be named by the peer or be no deeper than the candidate.

## Order

A sender's earlier event counted as overtaken only if the one shown was both deeper and later
([115](115-order-across-a-gap.md)). When the two claims disagree we now trace the event's ancestors. If the shown one
is among them the depth lied, and if it cannot be, the clock did.

## The seventh

I took it for another clock, and it had none. A user left and came back through a resident that lacked their last
words. Those were a head for everyone else. To us they were "known", having a row in an earlier stay, so nothing raised
them. Now whatever is not news of this stay can be raised, and gets a row in it.
