# What was put aside waited for other failures

**How it showed.** A user who had once sent an EDU that a peer [fails on](one-item-blocked-a-peers-queue.md) waited for hundreds of
another user's. And beside one item that always failed, a new one was first retried up to an hour later.

**The cause.** All users with a refused EDU shared the last place in the queue, and all refused items shared one pause.

**The fix.** Among such users, those with fewer refused EDUs go first. Each new item brings the pause back to ten seconds.

**The tests.** `a_user_with_one_refused_edu_does_not_wait_for_one_with_many` and
`what_is_put_aside_is_retried_soon_beside_something_that_always_fails`.
