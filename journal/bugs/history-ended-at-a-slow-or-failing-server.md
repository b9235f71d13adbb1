# History ended at a slow or failing server, or at a large page

**How it showed.** A resident that needed 6 s for `/backfill` never gave any history. Three seconds of 502 made `/messages` answer without `end`, which
clients take for the start of the room. Fifty long messages in Cyrillic on Synapse hid all that came before them.

**The cause.** A page had 5 s and 8 MiB, and was always asked for with 100 events. Synapse escapes what is not ASCII, which makes it three times as large.
And "still running", "out of reach" and "lost" were one answer, after which the scroll passed over the gap.

**The fix.** The next server is asked after 5 s, and the first has a minute. A page that is too large is asked for in halves, by `/get_missing_events` too.
A scroll passes over a gap only if every server asked has denied it, or after two minutes out of reach. Until then it gets an `end` at the gap, after a pause.

**The tests.** `history_comes_from_a_slow_resident`, `a_resident_that_is_restarting_does_not_end_history` and `a_page_that_is_too_large_is_asked_for_in_parts`.

**The cost.** Where the rest of history really is lost and one of the servers asked is dead, a scroll waits two or three minutes before it goes on.
