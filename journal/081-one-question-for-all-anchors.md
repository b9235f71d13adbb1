# Check a join at one event that descends from all of it

A resident can leave a ban out of the state, or stop its list half-way, and every event in the answer
still verifies. Only another server can show that (ruling 9). But a plain peer's `/state_ids` is 19 MB
in our room, and a join into a wide graph has an *anchor*, a state that we were told, for each ragged edge.

| | answers from each witness, for N anchors | misses |
|---|---|---|
| every anchor | N | nothing |
| the join's parents, and the rest if those differ | 1 or more | a lie about one edge, which is where a ban in flight is |
| one event that descends from them all | 1 | lies that no longer affect the state there |

I began with the second and dropped it on writing the story of the ban in flight. Every state is derived
from the anchors, so agreeing on a later one vouches for all that matters in them. We find the first such
*confluence* with one pass over the log and a bit for each anchor. Only if the witness differs there are
the anchors compared, oldest first, and that stops as soon as we agree at the confluence.

**Who is asked.** Three servers, never the one that told us: two from `via` and the moderators, and a live
sender drawn by lot, since a resident can lie about the moderators too. A server that is merely in the
member list is asked when nobody else answers, and ends the matter only if nobody else exists. Otherwise
we try again for ever, at pauses that grow to an hour. Wade peers are asked at once and plain ones after 30 s.

In the full-size room, with one anchor and 300 messages a second arriving, three plain witnesses were heard
in 1.6 s on loopback.

Two faults showed only between real servers:

- Each anchor had its own 30 s, so an edge that came 2 s after the join's parent would get a question of
  its own. Anchors that are not yet due now come along.
- A server that the lie had hidden became a recipient from the moment of the correction, and never got
  what our user had said before it. The end of such a review now treats the audience as the end of a resync does.

The same stories found that an edge's origin was never asked once anyone had denied the edge. For a fork
from long before the join the origin is typically the resident, and the only server old enough to know, so
its messages stopped reaching us for good. An origin in `via` is now asked after the first failure.

**What a liar can cost us** as a witness: four long answers that prove nothing, or one for each of 64 anchors
if it agrees at every one after differing at the confluence; and 15 minutes at most.

[121](121-every-witness-is-heard.md) has since widened who is heard.
