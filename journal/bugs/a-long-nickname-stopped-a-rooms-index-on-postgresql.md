# A long nickname stopped a room's index on PostgreSQL

**Found by** a model testing clients and bridges.

**How it showed.** After a member said their name of 3,000 letters, `/threads` and `/relations` gave 200 and nothing new.

**The cause.** The name was too long for a key, so the indexer failed at that block for ever. Requests answered from what had been indexed.

**The fix.** The name is shortened like other keys, and the index then catches up. Threads and relations wait for the index, and fail if it does, except on a full disk. A search reads all that is not indexed.

**The test.** `a_long_nickname_does_not_stop_a_rooms_threads_on_postgresql` and `an_index_that_is_far_behind_shortens_no_search_and_no_list_of_threads`.
