# A huge state was never fetched event by event

**Found by** a model reviewing the bounds.

**How it showed.** By the code, a room stayed partial for good while we lacked over 20,000 events and no peer could serve `/state`.

**The cause.** Past that bound an attempt fetched nothing, so as to try the next server at once.

**The fix.** It fetches batches of 100 events for as long as the failed request took, and for at least 10 s. The next attempt goes on from there.
At first it fetched one batch however quick the peer was, so that 200,000 events cost 2,000 lists and as many failed requests.

**The tests.** `a_huge_state_that_nobody_serves_whole_is_fetched_in_the_end`, `a_huge_state_that_nobody_serves_whole_is_fetched_in_a_hundred_attempts` and
`a_slow_server_that_fails_at_once_soon_gives_way_to_the_next` run those turns on virtual time. No room of that size has been run.

**The cost.** Each server that fails keeps us from the next for 10 s more, or for twice as long.

**What is left.** One server is asked at a time, and Synapse gives ten events a second. So among Synapses it still takes hours (`a_huge_state_is_fetched_within_an_hour_from_servers_that_give_ten_events_a_second`).
