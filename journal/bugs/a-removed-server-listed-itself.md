# A removed server listed itself into a public room

**How it showed.** In the simulator, a server that had been banned before our join was named in the join's `via`. We asked it for the room's servers, added it to them, and gave it what was said until our state was full.

**The cause.** In a public room we took any named server's list, and counted that server in as well, since anybody could have joined. But a join is seen by the moderators, and this was not.

**The fix.** A list counts only if its server is listed already and does not seem to be out, in any room. Such a server is given the messages itself, so a lie gains it nothing.

**The tests.** `a_banned_server_cannot_have_itself_or_another_listed_in_a_public_room` and `a_witness_that_the_resident_hid_is_listed_by_another_or_at_the_end_of_the_resync`.

**The cost.** A witness that the resident and every listed witness leave out hears our users by gossip, by repair or at the end of the resync, as it already did in other rooms.
So do the servers that only it would have listed. For a plain one that takes a minute. So do the servers that only such a witness would list. With a resident that listed nobody, that took over a minute.

**What is left.** In a public room a banned user's join still counts until our state is full, and so does its server (ruling 11). That join is shown to our users, and gives the server just what the true join of a new user would.
