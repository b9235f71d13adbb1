# An import kept a hole in a side branch for good

**Found by** a model testing the operator's tools.

**How it showed.** After a partition Synapse had fetched 11 of a peer's 30 messages, beside 40 of its own. After the import no scroll fetched the other 19.

**Cause.** The import opened a gap only before an event that was deeper than all earlier ones. Other missing parents joined the last gap if that was within 2,000 rows, even ahead of their ancestors,
and were otherwise forgotten. So were those of a soft-failed or rejected event.

**Fix.** Every missing parent opens a gap, unless it is too shallow to descend from what follows the last one. Those of an event that does not count go to the first descendant that does.

**Test.** `a_branch_that_synapse_never_fetched_is_fetched_after_an_import`, and `a_hole_in_a_shallow_branch_is_backfilled_into_its_place` with the three tests after it.

**Rooms that were imported earlier** kept their holes. A gap needs a participation of its own, and to insert one would renumber the rows that clients' tokens and receipts name.
We tried adding the missing parent to the gap at the start of its participation. That fetched the hole, but rows only ever move back, so all 195 earlier rows were moved to put 3 in order.
A scroll reads a moved row's old place too, so in a large room it would give thousands of empty pages.
So such a room is now read once, 256 rows in a turn, and its absent parents are fetched as missing events. They get new rows, which are moved before their descendants, and no old row moves
(`a_hole_for_which_an_earlier_import_opened_no_gap_is_sought`). A room whose history has begun to expire is not read, since there an absent parent may be one that we have had.
