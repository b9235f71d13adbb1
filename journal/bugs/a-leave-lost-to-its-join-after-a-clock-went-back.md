# A leave lost to its join after a clock went back

**How it showed.** In [the audit](../the-audits-runs.md). A server's clock went back four hours between a user's join and her leave. At the next fork the join won.

**The cause.** Resolution orders two memberships that cite the same power levels by their dates, and we dated an event by our clock. That was always so where the levels have not changed.
Since our users' memberships cite the join's levels while a state of an earlier stay is unchecked, it was also so where they have.

**The fix.** An event of state is [dated later than our last one in its slot](../../crates/wade-rooms/src/dating.rs), even if a kick or an invite lies between. That holds for a join, knock or leave from a resident's template too,
or the leave would outlast the user's return. So the joins that we give up are those up to that date, and not up to the present.

Only proven events in our own name count, so no other server moves our dates. One that is over a day ahead does not count either, since an event must lie within our key's validity.

**The tests.** Those in `tests/dating.rs`, and `a_join_is_dated_after_its_users_last_one_though_our_clock_went_back`.

**The cost.** Until the clock has caught up, such an event is dated as if it had never gone back. If it had been fast, that can be up to a day ahead, and the event can outlast another server's later one. A bridge's `ts` gives way too. A handshake reads the store once more.

## What is left

- A clock that goes back by more than a day (`a_leave_is_refused_just_when_our_clock_has_gone_back_so_far_that_it_would_lose`, which is expected to fail).
- A user's first event after an empty disk is dated by the clock, since we no longer have their last.
