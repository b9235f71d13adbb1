# A first scroll showed an old event before it was placed

**How it showed.** After a rejoin, an old join rule that had been added to the graph by itself stood after its descendants. It was the audit's most frequent finding.

**The cause.** A page waited for an old event's place only if that had been fetched, was in the frontier of the page's own gap, and that gap was due for backfill unasked. This one had been handed on
to the gap before the earlier join. Others had been pushed as news, or had a clock that hid their age.

**The fix.** One rule: a page does not show an event that any gap's backfill has yet to reach. That is one in its frontier, or one from below a join that is shallower than the gap's oldest row.

**The tests.** `an_old_message_that_news_has_cited_waits_for_its_place_before_an_earlier_join`, `an_old_message_that_was_pushed_as_news_waits_for_its_place_in_a_first_scroll` and `a_first_scroll_is_in_order_whatever_the_forks_and_the_clocks`. Of that test's first 200 rooms four had a first scroll out of order, and now one of 1,000 has.

**The cost.** A page reads each participation's gap. One that has such an event waits for backfill, for up to 2,000 events in each gap, and for 10 s if no peer answers.
