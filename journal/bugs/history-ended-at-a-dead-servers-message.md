# History ended at a dead server's message, after minutes of empty pages

**How it showed.** A server joined after the founder's had died, and had no key for it. A scroll got only empty pages for two minutes, again and again, and
42 messages of living servers never came.

**The cause.** An event without a key is not stored, so backfill never learned its parents. And the two minutes that a server out of reach is given began anew at
each place where the scroll stuck.

**The fix.** An event's ID proves its parents. Once a place is lost, backfill goes on from the parents of the events that it could not store. Those stay in the
frontier, and are asked for again when nothing else is, or after half an hour. A server that has been out of reach for two minutes is not waited for again while that outage lasts.

**The tests.** `a_scroll_goes_past_the_messages_of_a_dead_server_whose_key_nobody_serves` and `a_server_is_given_up_after_minutes_of_one_outage_and_until_it_answers`.

**The cost.** Such a page is fetched two or three times. The wait that remained is [gone too](a-scroll-waited-for-a-dead-server.md).
