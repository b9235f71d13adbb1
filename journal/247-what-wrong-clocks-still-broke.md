# What wrong clocks still broke

The guarantees said that a few seeds in a thousand fail when clocks jump, for reasons not understood. That was written before
[210](210-the-graph-overrules-the-clocks.md), and was no longer so: but with a jump in nearly every seed, 5 of 4,744 failed. Each has a cause.

**A sender's order was forgotten with the stay** (3 seeds). A server comes back with its clock behind, so nothing seems older than its join, and it
walks back to the room's creation. What it finds it shows, unless the sender has been shown saying something later
([115](115-order-across-a-gap.md)). That record began afresh with each stay, though a client's memory does not. It is now carried over.

**An edge that only its bearer could tell** (2 seeds). A fast clock makes edges of events that are owed to us. See [242](242-a-witness-may-speak-for-its-own-edge.md).

**A false head was catching** (3 seeds, in later sweeps). A server may take an ancestor of its join for a head for half a minute, until backfill comes
by. If it is a witness, others raise that head on its word ([106](106-an-old-head.md)). Their own backfill has passed already, so theirs stayed
for good, and went on to the next server. In one seed it reached five of eight.

- **Note each event that backfill passes.** Exact, but a set of thousands to write with every page.
- **Look for a child when a head is to be raised.** Chosen. It reads up to 4,000 rows around the join, and only after a witness has spoken.

A head that is raised now also sends backfill as far as its depth, so the other order of events ends right too.
