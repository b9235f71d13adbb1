# A new disk budget erased history and spared the cache of media

**How it showed.** Seconds after a start with a new budget, messages expired while the cache held 60 of the 64 MiB.

**The cause.** The budget only lowered the cache's capacity, and the cache evicted only when a file was added.

**The fix.** The cache is brought within its capacity at the start. When the budget is short it shrinks first, to nothing if need be.

**The test.** `the_cache_of_media_goes_before_any_message`.

**The cost.** A server that lives at its budget has a small cache, and fetches files again more often.
