# An edge that everybody denies

[006](006-edges.md) sets such an edge aside with its descendants, taking it for an invention that the room has passed by. But
Synapse tells no state at an event that it has rejected, nor does any server at one that it holds only as an outlier, and the room may
well have built on either. So a member who cited an old rejected event stopped every newcomer among plain peers, for good.
Our tests had missed it because Wade tells the state at rejected events. Three things followed from the same mistake.

**The room waits for ever.** We could follow the edge's parents instead, but they may be denied too, and fan out backwards without
end. Whoever accepted a *child* knows the state before that, so the children now become edges, as for a parent that nobody serves.
It takes the usual minute of denials for each generation. In the test with real servers the whole story took 69 s.

**A suspect goes on counting** ([201](201-an-auth-event-that-nothing-vouches-for.md)), just when it is forged. It need have no
child, so here we do follow the parents, one step. A forger who puts it on another forgery still escapes. Rejecting it on denials
alone would be a vote, and honest servers deny what is older than their own join.

**Our users' events are withdrawn** if the resident built on the edge ([226](226-building-on-the-residents-word.md)). Waiting for
the children would keep the room partial, and nobody may tell those either. So the review gives such an event the state of all that it has
settled so far, as if a peer had told it. Like any told state it gives way when the parents are placed.
The random joins, now with denials, found on 2 seeds in 300 that a parent then stayed a head: it has a row from before it was set
aside and one from after, and a review counted the first. On 3 in 800 more, our user's own join lost among the settled branches
alone, so it is now put back unless something newer has its slot.

Backfill had the same blind spot: it asked for the state at a forged change of history visibility, was refused, and ended there.
What hindsight hides is now passed without asking.
