# The search for a lost parent never slowed

**Found by** a model reviewing the bounds.

**How it showed.** A parent that every member had been denying for a day was still asked for every two minutes, and so was the state behind it.

**The cause.** The pause stopped growing there, so that a server that came back would be asked soon.

**The fix.** After an hour in which members have only denied, and no further event has begun to wait, a search lets turns pass (`Sources::deserve_a_rest`). It still goes round all servers in about a 32nd of that lull,
and asks at least hourly. Any other outcome, or a new waiting event, brings back the old pace within two minutes. A resync's searches for states never rest.

**The tests.** `a_parent_that_has_been_lost_for_a_day_is_asked_for_less_often_than_at_first`, `the_search_for_a_parent_keeps_its_pace_through_an_outage_of_a_day`,
`after_a_day_a_state_is_asked_for_less_often_if_it_is_denied_but_not_in_an_outage`.

**The cost.** If a member gets the parent after denying it for a day, or a server that has left comes back with it, a silent room learns of that about 45 minutes later.

**What is left.** A room with a dead member keeps the old pace, since that one may come back with the parent. So does a busy room.
