# One file overfilled the cache

**Found by** a model testing everyday chat.

**How it showed.** A cache of 10 MiB held 40.

**The cause.** It evicted all else, and kept the file anyway.

**The fix.** Such a file is served and not kept.

**The cost.** It is fetched again for each request.

**The test.** `one_large_file_does_not_take_the_cache_over_its_size`.
