# Repair is no extension

`extensions = false` also turned repair off. Such a server never raised a head from beside its join
([106](106-an-old-head.md)), so in a silent room it held the same events as the others and had another state. The simulator had
been made to look away, by comparing its state only after one more message. That is against ruling 1.

- **Ask for heads only while we hold an old event that nothing cites.** The least traffic. But it needs a new index, and such a
  server would still not fetch what a dead origin gave only to Synapse.
- **Run all of repair.** Chosen. It already had a standard form for plain peers, which waits the 30 s of ruling 10.

The tests use such servers in the place of Synapse, and one that repairs itself would let a broken tutor pass. So there is a
setting of its own, `federation.repair`. The simulator has both kinds. A *plain* server is held to the strict check. A *passive* one
stands for other software, and is owed only that our next event cites what counts (ruling 3).
