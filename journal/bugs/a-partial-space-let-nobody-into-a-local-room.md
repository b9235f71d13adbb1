# A partial space let nobody into a local room

**Found by** a model checking a record of clients' requests.

**How it showed.** A user joined a remote space, and then a local room that is restricted to it. The answer was 404, "no server in that room is known".

**The cause.** We do not vouch on a partial or an old state. The join went on to other servers, and their failure was final.

**The fix.** If no other server lets our user in, the join waits for the allowed rooms' state, and is decided here. If that takes too long, the answer is the usual 503.

**Tests.** `a_space_that_was_just_joined_lets_its_member_into_a_local_room`.
