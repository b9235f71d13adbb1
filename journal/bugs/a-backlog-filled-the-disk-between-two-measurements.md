# A backlog filled the disk between two measurements

**Found by** a tester.

**How it showed.** A server with 48 MiB free returned to a room in which it had missed 60 MB. The backlog took the last byte, and 192 of 200 sends in another room got 507.

**The cause.** The disk was measured every 5 s, and a room was charged nothing until a measurement had slowed it. A backlog writes about 15 MB a second.

**The fix.** What peers have us store is counted. After a thirty-second of the free space the disk is measured at once, and after an eighth peers are told to wait until it has been.

**Test.** `a_backlog_does_not_outgrow_the_space_between_two_measurements`.

**The cost.** One lock for each batch. On a nearly full disk, a peer in any room may get a 429 during a measurement.
