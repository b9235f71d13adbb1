# A search that was crowded out was forgotten

**How it showed.** In a review, and then in the state machine's tests: an event was still wanted, with no request open and no time set to ask.

**The cause.** When every server has as many requests as it may, a search waits in line, and each request that ends wakes one. If that one's event had come meanwhile and was in the room's queue, it asked nothing, and so woke nobody in turn.

**The fix.** A free place passes over the searches that wait for the room. And when no request is open, the whole line is woken.

**The tests.** `a_free_place_passes_over_the_searches_whose_events_are_in_the_rooms_queue` and `a_search_that_was_crowded_out_goes_on_though_every_place_went_to_one_that_needed_none`.

**The cost.** None that we know of.
