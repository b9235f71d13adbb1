# A server that was catching up could not give up its join

**Found by** the simulator, in seed 55001218.

**How it showed.** After an empty disk a user joined through a resident that then lost the join. The user was banned, and stayed joined at home for good, where every send got 503.

**The cause.** A join that the room does not count is ended by a leave. But we sign nothing while we catch up, and no peer lets a server catch up that it does not count in.

**The fix.** Once the join is refuted, that leave may be signed. With nobody left in the room, catching up ends.

**The test.** `a_join_that_the_room_does_not_count_can_be_given_up_while_we_are_catching_up`.
