# What was redacted in an absence was given to a newcomer, and shown after an outage

**Found by** a tester.

**How it showed.** A server that had rejoined gave a newcomer the whole copy of a message that was redacted in its absence. Its own new user read that too, once the only peer had been down for two minutes.

**The cause.** Only our users were kept from what precedes an unfetched absence. And a gap that no server answered for counted as lost, which opened it.

**The fix.** Another server gets such a message only if it was in the room for it. An absence is given up only if servers have answered.

**The tests.** `a_later_server_gets_nothing_from_before_an_absence_until_that_is_fetched`. The two minutes are only in `a_gap_is_lost_after_minutes_out_of_reach_and_gets_them_anew_much_later`, on virtual time.

**The cost.** If no peer ever answers again, a user who was not there never reads those messages.
