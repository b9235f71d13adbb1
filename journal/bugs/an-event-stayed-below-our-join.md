# An event stayed below our join though its parent was not

**Found by** the simulator (seed 56001048).

**How it showed.** With `repair = false`, at the greatest depth and with a clock that was ahead, a topic came before its parent. Neither it nor any later event ever counted.

**The cause.** An event that is shallower than our join may be a head only if a parent may be one. That was decided once, by the parents that had come.

**The fix.** Re-authorization decides it again, for each event of which it has met no descendant. A late parent starts one if it changes the answer for a child. An event that was stored wrongly is mended by the next one that passes it.

**The test.** `an_event_that_seemed_older_than_our_join_counts_once_its_late_parent_shows_otherwise`.

**The cost.** A member can cause a re-authorization by revealing such a parent late, as it could by one that changes a told state.
