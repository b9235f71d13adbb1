# Sliding sync gave a room no name after a kick

**Found by** a model testing clients and connectors.

**How it showed.** A new connection listed a room that its user was kicked from without `name` or `bump_stamp`.

**The cause.** Only joined rooms were given them.

**The fix.** The room is named by its state at the departure, and sorted by the user's member event.

**The test.** `a_room_that_its_user_was_kicked_from_has_the_name_and_time_of_the_kick`.
