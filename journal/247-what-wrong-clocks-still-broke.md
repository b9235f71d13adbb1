# What wrong clocks still broke

The guarantees said that a few seeds in a thousand fail when clocks jump, for reasons not understood. That was written before
[210](210-the-graph-overrules-the-clocks.md), but with a jump in nearly every seed, 5 of 4,744 still failed, and more in later sweeps.

**A sender's order was forgotten with the stay** (3 of the 5). A server comes back with its clock behind, so nothing seems older than its join, and it
walks back to the room's creation. What it finds it shows, unless the sender has been shown saying something later
([115](115-order-across-a-gap.md)). That record began afresh with each stay, though a client's memory does not. It is now carried over.

**An edge that only its bearer could tell** (2 of the 5). A fast clock makes edges of events that are owed to us. See [242](242-a-witness-may-speak-for-its-own-edge.md).

**A false head was catching.** A server may take an ancestor of its join for a head for half a minute, until backfill comes
by. If it is a witness, others raise that head on its word ([106](106-an-old-head.md)). Their own backfill has passed already, so theirs stayed
for good, and went on to the next server. In one seed it reached five of eight.

- **Note each event that backfill passes.** Exact, but a set of thousands to write with every page.
- **Look for a child when a head is to be raised.** Chosen. It reads 4,000 rows around our join, and around the event and the joins beside it if it is from
  an earlier stay. That is done only after a witness has spoken.

My first version refused any event with a child. The next sweep found one whose child only we had, from an earlier stay, so that
branch never counted. Now its tips are raised instead, unless it leads into this stay. A head that is raised also sends backfill as far as its depth, so the other order of events ends right too.

**Backfill stops at an earlier stay,** so a false head from behind one was never deposed. It needs no wrong clock if we come back through
a resident that is far behind. What is shallower than any earlier join of ours is now presumed past, unless it follows news.

**A true head was never raised** when the witnesses who were asked had all joined after it, and its own server's word did not count
while they answered. It now counts if that server is a witness, which could have the same effect with a new event on old parents.
