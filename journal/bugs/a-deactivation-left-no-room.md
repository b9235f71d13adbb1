# A deactivation left no room

- **Found by** a model testing bridges and moderation.
- **How it showed.** A user who was deactivated while a room caught up after a restore stayed in it.
- **Cause.** A failed leave was only logged, and a join under way was not seen.
- **Fix.** A closed account with an open membership is itself the record of a leave that is owed. Those are made after each start and each failure, which also mends old ones.
- **Test.** `a_deactivation_after_a_restore_leaves_every_room`, `a_join_that_ends_after_a_deactivation_is_followed_by_a_leave`.
