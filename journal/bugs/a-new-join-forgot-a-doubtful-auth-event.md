# A new join forgot an auth event that was still in doubt

**How it showed.** In `wild` (seed 9707) a newcomer went on showing two messages that every other server rejects. They cited power levels that had been forged just before its join.
Its user left, and joined again 50 ms after the state had become full.

**The cause.** An auth event that no state vouches for is [listed, and the state before it is asked for](../two-verdicts.md). What cites it stands meanwhile.
A new join emptied that list. Nothing cited the forgery again, so it never had a verdict, and neither did the messages lose theirs.

**The fix.** The list outlasts a join, and its events are taken up again when the state is full.

**Test.** `news_that_cites_forged_levels_is_withdrawn_though_we_rejoin_before_they_are_judged`.

**The cost.** One state for each event that is still listed. What an older build has forgotten is not found again.
