# A scroll passed a backlog that was still coming

**How it showed.** A server came back to a backlog that took 40 s to fetch, and showed the newest messages early. A user who scrolled back got those, and then what came before the outage.
While a scroll did wait, its pages were empty and their token was the same, at which clients give up.

**The causes.** A gap closed after 20 s, whatever was happening in it. A backlog that came from its older end stood after the news until the gap was filled, so a scroll began with it.
And once any row had moved past a user they kept their old order, in which the rest of the backlog lay where they had been already.

**The fix.** A gap stays open while events keep coming that may belong there, for up to eight minutes. An event that is shallower and older than the message after a gap goes before it at once, if its parents are there.
A scroll backwards always has the latest order, and its token says which rows it has had. The token also counts the empty pages, so no two are equal.

**The tests.** `a_gap_stays_open_while_it_is_filled_from_either_end`, `what_comes_from_the_older_end_is_before_the_news_at_once`, `a_user_who_is_scrolling_gets_each_row_once_while_a_late_message_moves_others`,
`a_scroll_has_each_message_once_though_one_that_it_began_with_moves_into_a_gap`,
and the stories `a_scroll_waits_at_a_gap_that_is_being_filled` and `a_scroll_passes_an_invented_parent`.

**The cost.** A member that serves ancestors without end holds up a scroll for eight minutes, where it was 20 s. So does one whose message has an invented parent, a great depth and a date in the future, while others talk.
A token of `/messages` has two more numbers, and four more each time that rows move past it.
