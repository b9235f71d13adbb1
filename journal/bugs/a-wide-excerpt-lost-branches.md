# A wide excerpt lost branches

**Found by** a model that read the bounds.

**How it showed.** Where over 500 branches had merged, the pages before an old event lacked the shallowest ones.

**The cause.** A token's cut kept 500 events, so that branches which nobody serves would not pile up in it.

**The fix.** A cut keeps all its events. A page ends early instead, once it lacks 500, and the next request goes on fetching those or gives them up.

**The test.** `the_pages_of_an_excerpt_have_every_branch_however_wide_it_is`.

**The cost.** A saved cut takes 32 bytes for each branch, however many there are.
