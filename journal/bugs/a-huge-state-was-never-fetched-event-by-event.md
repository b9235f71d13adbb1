# A huge state was never fetched event by event

**Found by** a model reviewing the bounds.

**How it showed.** By the code, a room stayed partial for good while we lacked over 20,000 events and no peer could serve `/state`.

**The cause.** Past that bound an attempt fetched nothing, so as to try the next server at once.

**The fix.** It fetches 100 events, and the next attempt goes on from there. Each Synapse that fails costs about 10 s more.

**The test.** `a_huge_state_that_nobody_serves_whole_is_fetched_in_the_end` checks only that share. No room of that size has been run, and full state there takes hours.
