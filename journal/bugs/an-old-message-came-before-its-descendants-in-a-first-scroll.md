# An old message came ahead of its descendants in a first scroll

**How it showed.** An event from long before our join had come by itself, because a new one cited it. A first scroll had it next to the join, hundreds of events from its place.

**The cause.** Only backfill shows where such an event belongs, and a page gave that up after three rounds.

**The fix.** A page then ends before the event, and the next goes on with the backfill. That lasts for as far as we fetch unasked, which is 2,000 events, since anybody can cite an ancient one.

**The tests.** `an_old_message_that_news_has_cited_waits_for_its_place_in_a_first_scroll`.

**The cost.** Such a scroll gets up to seven short or empty pages first.
