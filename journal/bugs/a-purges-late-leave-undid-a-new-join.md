# A purge's late leave undid a new join

**Found by** a run of all the tests on an overloaded machine, and traced from the servers' whole logs.

**How it showed.** After a purge and a restart, a user who joined the room afresh got 403, "the user has left the room since this join began". The resident had the join, and then a leave.

**The cause.** A leave that a peer may have missed before the purge is told again, a second after the next start. Telling a leave also records it, if the user's member event is still the one that it is to end.
Here that event was the old leave itself. So the new one was recorded and sent, without the test of whether the user is on their way back in.

**The fix.** A leave that is told again is recorded only in place of an invite or a knock. If the user is already out it is only sent, and not while they are joining.

**The test.** `a_purges_leave_that_is_told_late_does_not_end_a_new_join`.
