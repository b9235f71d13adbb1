# A join whose answer we reject is signed anew (open)

**Found by** the audit's story `censors`, on seed 8105.

**How it showed.** The resident took each join, we rejected its answer, and the user got 502. About 75 joins showed in the room within five minutes.

**The cause.** Each attempt signs a new join. Why the answers were rejected in that run has been [mended](../stripped-levels.md#a-redaction-from-our-absence).

**The fix.** None yet.

**The test.** `a_join_whose_answer_we_reject_is_not_signed_anew_when_it_is_repeated` is expected to fail.
