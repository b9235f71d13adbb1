# A send waited for peers' work

**Found by** a review.

**How it showed.** With 300 jobs of peers queued for a room's writer, a user's job ran after all of them. In `overload` some sends took minutes.

**The cause.** There were four ways to wait.

- Users and peers shared one queue at the writer, and a turn ran all its 256 jobs.
- They shared the queue for reads.
- Reads and signatures could take every thread, also the one that the writer needed.
- Once the heads had outrun eight resolutions, the next send resolved them on the writer, however far behind the room was.

**The fix.** [Users go first](../users-go-first.md) in all three queues. While the room is behind, a send follows our own side of the fork.
It still resolves all heads if only the other side allows the event.

**Tests.** `a_users_job_overtakes_a_full_queue_of_peers_jobs_and_is_answered_before_they_are_done`, `users_and_writers_have_a_thread_while_peers_hold_all_others_and_borrow_one_that_falls_free` and
`a_send_merges_a_fork_that_outruns_its_resolutions_only_once_the_room_is_not_behind`.

**The cost.** One more thread. A fork that keeps changing is not merged by us until the room has caught up.
