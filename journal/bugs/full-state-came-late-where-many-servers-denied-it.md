# Full state came late where many servers denied it

**How it showed.** The resident died after a join, and 45 of 50 other servers did not know the state there. After ten minutes only 42 had
been asked.

**The cause.** The pause grew with the age of the search, up to two minutes, and came before every server.

**The fix.** While the room has no state, those two minutes are divided among its servers. At first the pause was never under half a
second, which in a room of 2,400 still came to twenty minutes.

**The test.** `each_of_many_servers_is_asked_for_the_first_state_within_minutes_even_after_an_outage`.

**The cost.** A large room that nobody gives a state asks each of its servers about once in two minutes.
