# A search ended before the older matches

**Found by** a model testing clients and bridges.

**How it showed.** A user in 201 rooms got one of two matches, and no token.

**The cause.** Empty rooms took their share of the filters, and a page by rank had no token if it had a match. A search could also end early where many blocks spanned one date.

**The fix.** Long rooms get what short ones leave, and pages by rank go on to the last match. A request reads all the blocks that span its start, so false dates now cost time.

**The test.** `a_search_of_many_rooms_reaches_the_older_matches`, `false_dates_hide_no_match_from_a_search` and `pages_by_rank_give_each_match_once_though_more_are_sent_meanwhile`.
