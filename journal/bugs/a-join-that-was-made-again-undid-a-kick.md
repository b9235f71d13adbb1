# A join that was made again undid a kick

**Found by** a model testing joins under faults.

**How it showed.** A resident took a join whose answer was lost, and the user was kicked. Their server then signed a new join on top of the kick, unasked.

**The cause.** Nothing recorded which joins had been sent, so a template that cited a kick looked like one that cited our first join.

**The fix.** Each join is noted in `sent_joins` before it is sent, which costs a join one more commit. A join that is made again is given up if its template cites a member event that we have never seen. A join that an older build began has no such note, and is made again as before.
At first such a join ended as a failure, with a warning, and not as one that was overtaken. A test that awaits the latter failed once on PostgreSQL, when the template came before the kick.

**The cost.** A model testing the fix found that a join which no resident took is given up too, if its user has an unban that we never saw and the levels have changed meanwhile. From outside that template looks like one that cites a kick. The user was never told that they had joined, and can ask again.

**The test.** `a_join_that_is_made_again_undoes_no_kick`.
