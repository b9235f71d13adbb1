# A hundred edges have four states

Wade peers already answered for an edge with a difference ([083](083-digests-are-announced-with-the-keys.md)), but one edge at a time, three at once, and then again for
each witness. One join at 300 messages a second made 214 requests, which kept the room partial for 8 s after it had the state. And if the resident
failed a single request, the next edges went to plain servers at 19 MB each.

Now every Wade witness is asked about all open edges at once, and answers by state: 78 edges had 4 states, and 72 had 4. An edge on which all
agree is told. One that is disputed, or known only to its own origin, takes the old path with its reconciliation, so nobody is trusted more than before.

An edge that turns up after guessing has ended holds up the whole timeline, and we gave its parents two seconds to come. In one overloaded run that happened three times in a row.
The Wade witnesses are now asked at once.

## Left open

**With only plain peers each edge still costs a `/state_ids`.** Edges with the same state events among their ancestors almost surely have the same state, and a second of
history would show which those are. But resolution depends on the order of merges, so *almost* is all that can be said, and a wrong state at an edge is silent.

**Our own events still fork from the join** until the room is full ([091](091-what-a-merge-really-cost.md)). Calling an edge firm because the resident fed it is not
enough: if the resident then dies, nobody may know the state there, and our user's message goes with it. The feed would have to carry each edge's difference, and the room
to keep those until the state arrives.
