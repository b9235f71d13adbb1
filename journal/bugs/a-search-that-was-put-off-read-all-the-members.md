# A search that was put off read all the members

**Found by** a profile of the scenario `starved`.

**How it showed.** For a quarter of a minute, 31% of a starved server's CPU went in listing the servers that have left the room, which reads all its members.

**The cause.** Those are asked once the members have had 10 s, and that counted from when the event was first missed. A room that is behind puts its searches off for longer,
so each was old enough at its first request. That this is what set off the listing in that run is inferred.

**The fix.** The 10 s count from the search's first turn.

**The test.** `a_search_that_was_put_off_asks_the_members_before_it_has_the_former_servers_listed`.

**The cost.** An event that only a former member has comes up to 10 s later to a room that was behind.
