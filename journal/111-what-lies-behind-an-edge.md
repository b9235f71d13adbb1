# Nobody's word makes an old event news, and nothing behind an edge is lost

[006](006-edges.md) left two holes, both because depth and time are the sender's claims.

**An old event pushed by its own server became a head.** We had trusted that server to know what is news.
Now every edge from a peer is presumed past. It is still shown, and counts once it is cited or a comparison
of heads raises it ([106](106-an-old-head.md)). That takes a witness; its own server's word does only if no
witness answers. The price is that a change of state by a server that lags *and* has a slow clock counts late.

The graph overrules the claims where it can: an event that follows one of this stay's own is no ancestor of
our join. Before, a relayed one with a low depth and an early time never became a head.

What remains is an ancestor that was dated *after* our join, and is pushed again. It looks exactly like a
lagging server's honest event, and presuming all those past would delay the common case to stop the rare one.
It is a head here until our next event cites it, and then every server resolves the same. Its sender could
have had that effect with a new event on old parents.

**What a lagging server with a slow clock said before its edge was never fetched.** Nor was anything else on
a branch that our join did not cite, since backfill began at the join's parents alone. Allowing for slow clocks
by a margin would mean following hundreds of events for each second of it, at every join. Instead each edge
that is shown joins the backfill frontier. Such events reach `/messages`, not the sync timeline, and if the
user has already scrolled further back they land out of order.

A stranger can now add to the frontier, so half of each request's starting points are drawn by lot.
