# A rejection crossed a join

**How it showed.** A user rejected an invite while the answer to their join was on its way. The room had the leave, and here they were joined. If that answer was lost
and the resident was down, it was the other way round. And if the join was saved while the rejection failed, `/leave` got 200 and they stayed in.

**The cause.** A join looked only for the end of a join that we had saved, and a rejection did not look for a join at all. A rejection that the room was told of later
had to cite the invite, where the room now had the join.

**The fix.** The two take turns. If the rejection is recorded first, the join is refused and given up. If the join is saved first, the user leaves by an event of the room.

A late rejection may end another membership than the invite if the user has a join that was never finished. Whether it is still wanted is decided once the template is here:
an invite that it cites has been recorded by then. It waits while the user is trying to get in again.

**The tests.** `a_rejection_stops_a_join_that_is_under_way`, `a_rejection_that_the_room_hears_late_ends_a_join_whose_answer_was_late_or_lost`,
`a_join_that_overtakes_a_rejection_is_ended_in_the_room`.

**The cost.** A rejection waits while a join of the same room is being saved. An old disk that has both a late rejection and a join that was given up can end
a join that the user made after the copy.
