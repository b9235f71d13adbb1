# A takeover waited for the standby's disk

**Found by** a model tracing a failover of 6.35 s in CI, against a limit of 5 s (K126).

**How it showed.** With each `fsync` delayed by 1.5 s, a standby's first takeover took 9.4 s.

**The cause.** It made `operator.token` and `last-commit` only when it took over, and with registration by token two files more. Each costs two syncs.

**The fix.** A standby makes them when it begins to stand by.

**Test.** `a_takeover_has_no_file_to_make`.

**What it does not explain.** The failure in CI was a second takeover, which makes no file, and its logs were cut off. On 32 cores with an unoptimized build, 516
failovers at a load average of 40 to 75 took at most 3.6 s. At 170, with six copies of the PostgreSQL tests at once, they took up to 6.8 s. In the three
slow ones that were read, the lease was taken on time, the ordinary start then took 2 s, and the first send up to 0.4 s.

So the limit measured whatever else the machine was doing. The tests still run among all the others, for their answers. The 5 s are checked in a second run among
the scenarios, where six of them share two cores. That is fewer cores for each than the sixteen tests on seven had, but no other test writes to the disk meanwhile.
