# A bridge missed events after an import

**Found by** a review, and shown by a tester.

**How it showed.** Wade was started once after an import, before the bridge's file was listed. The bridge never got what was said in that run.

**The cause.** The first start took it for a bridge that the operator had removed, and those are owed nothing of the time without them.

**The fix.** The import marks each bridge as awaited. Until it is first registered it is owed everything, for the same 30 days for which a removed one keeps its backlog, and each start names it in the log. To refuse the start was the other way. But Synapse keeps traces of bridges that are long gone, and each would have needed an option.

**The test.** `a_bridge_that_is_listed_only_after_the_first_start_misses_nothing`.

**The cost.** None.
