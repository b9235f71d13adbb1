# A join whose answer we reject is signed anew (fixed in part)

**Found by** the audit's story `censors`, on seed 8105.

**How it showed.** The resident took each join, we rejected its answer, and the user got 502. About 75 joins showed in the room within five minutes.

**The cause.** Each attempt signs a new join. Why the answers were rejected in that run has been [mended](../stripped-levels.md#a-redaction-from-our-absence).

**The fix.** If a template cites the rejected join and nothing else that is new, we first send that join again, which adds nothing to the room. A new one is sent only if the answer has become usable. The old one cannot bring us in, since it has been given up.

**The cost.** The join that ends such a run fetches two answers.

**What is left.** The first join shows in the room. We remember it only in memory and for five minutes, since the fault may be in the state at that join alone.

**The test.** `a_join_whose_answer_we_reject_is_not_signed_anew_when_it_is_repeated`.
