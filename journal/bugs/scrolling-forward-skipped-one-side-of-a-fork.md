# Scrolling forward from a link skipped one side of a fork

**Found by** a model testing the room engine.

**How it showed.** A newcomer read on from a link across a long partition, and reached the present without most of the quieter side's messages.

**The cause.** The scroll goes over from excerpts to the log at one row. What belongs before that row and had not been given was looked for among 500 rows, and not among what was still to be fetched.

**The fix.** We walk back from our join and from the scroll's place together, fetch what that lacks, and give it first. The walk has no bound.

**The tests.** The story `scrolling-forward-from-a-link-has-both-sides-of-a-fork`.
