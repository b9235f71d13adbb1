# Three servers decided which event is nearest to a date

**Found by** a model that held the bounds against ruling 27.

**How it showed.** A jump to an old date landed on the oldest event that we had fetched, though a fourth server knew the right one.

**The cause.** Only three were asked.

**The fix.** After those three, all the others that would be asked for history are asked at once.

**The test.** `a_date_is_found_though_only_the_sixth_server_that_is_asked_knows_it`.
