# Leaving a room that was known only by an invite was refused

**Found by** a model testing the operator's tools.

**How it showed.** `wade rooms leave` and `wade rooms purge` said that the server does not have the room, and the invite stayed.

**Cause.** They looked only among the rooms whose events we have.

**Fix.** A record of a membership will do too.

**Test.** `leaving_or_purging_a_room_that_is_known_only_by_an_invite_ends_that`.
