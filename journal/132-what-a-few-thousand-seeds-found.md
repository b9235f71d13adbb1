# What a few thousand seeds found

Each of these came up once in several hundred or several thousand seeds, and in no story that we had thought of.

**A rejoin broke `order`.** A user speaks, leaves, and comes back through a resident that has heard neither. The
join, and so all that follows, does not descend from the last words, which others may then show later. Refusing
such a resident could lock the user out, and a join that cites what the resident lacks is refused. So the *next*
event cites the last words. They have no provisional state, so they count from the review on. It is done only if
the resident seems to be behind, since merging with a state from a year ago would cost everyone dearly. After a
restart only a leave is remembered, and a stay that never turned full has nothing to cite.

**An old head, once raised, blocked its own descendants.** A head from before our join is raised only by a peer
that names all of ours ([106](106-an-old-head.md)). If its branch then went on, still below our horizon, no peer
ever named all of ours again. I first took it for an event that we held and had never placed, and fixed that to no
effect. Now such a head may be missing from the peer's, if the one to be raised is deeper.

**Nobody asked the one server that was sure to know.** A server on an old disk knew only the peer that had handed
it an event, and that peer had joined after the parent. The event's own server is now asked second.

**A room could not be joined until a restart,** after its first commit failed and reached the disk all the same.

## Left open

Both are taken up in [210](210-the-graph-overrules-the-clocks.md) and [211](211-a-join-that-outlives-its-resident.md).

A server joins through a resident whose latest events have reached nobody else, and the resident's disk is then
destroyed. The joiner alone knows the state at its join, and the others do not take a server's word for its own
events (ruling 9), so they never place the join. Nothing is shown wrongly, but the two sides stay apart.

Five more seeds, of fewer than 2,000, lost an event, diverged or showed two messages out of order. They are not yet
understood, but in each a clock had jumped. The horizon is the likely cause: with a wrong clock, a shallow event from
after a join passes for one from before it ([111](111-what-lies-behind-an-edge.md)).
