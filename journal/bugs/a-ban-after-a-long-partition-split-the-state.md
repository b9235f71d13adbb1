# A ban after a long partition split the state

**Found by** a model testing long partitions.

**How it showed.** After 9,000 messages and a ban on one side, two servers differed for good.

**Cause.** The walk that finds the heads without a banned sender's gave up after 8,192 events, and that head went on counting.

**Fix.** The steps share one walk, which has no bound. The walk for crossed redactions has lost the same bound, and has no test at that depth. Both hold the room's writer, and take memory, in proportion to the fork.

**Test.** `tests/long_partitions.rs` in wade-rooms.
