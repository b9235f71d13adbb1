# A restricted local room gave 404

**Found by** a model testing joins.

**How it showed.** A room without peers was restricted to a space that we are not in. A user's join got 404, "no server in that room is known".

**The cause.** We could not vouch for the join, so it went on to other servers, and their absence was the answer.

**The fix.** If no other server knows the room, our own refusal stands. For a user who is in none of the allowed rooms that is 403.

**The test.** `a_local_room_that_is_restricted_to_an_unknown_space_forbids_a_join`.
