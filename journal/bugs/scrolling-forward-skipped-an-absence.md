# Scrolling forward skipped an absence

**How it showed.** A user whose server had left and come back read on from a link, and got the second stay right after the first, with no sign of what lay between.

**The cause.** Only a backward page looked at gaps.

**The fix.** A forward page ends where an absence begins. The next has it fetched, and is empty, with an `end`, until the absence is whole or lost.

**The tests.** `scrolling_forward_fills_an_absence_and_does_not_skip_it`.

**The cost.** Backfill begins at the far end, so the user waits for the whole absence, two seconds of it with each request.

**What failed.** At first a page from a sync's token waited for every earlier absence too, and was empty for as long as no peer served it
(`scrolling_forward_from_after_an_absence_does_not_wait_for_it`).
