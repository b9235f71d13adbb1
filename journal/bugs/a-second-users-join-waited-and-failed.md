# A second user's join lost, and failed with 503

**How it showed.** While the state was partial, a second user joined through a server that the first had not named. The join's ancestors came, and it lost to a ban.
The user got 503 after 30 s, and not a refusal.

**The cause.** We looked only once, after 0.7 s, at whether the join had lost.

**The fix.** We look every 0.7 s.

**The test.** The story `a_join_beside_a_ban_is_answered`.

## What failed

Such a join still waited for its ancestors, since that resident's word [does not make it a head](another-users-resident-silenced-us.md). We tried signing a newcomer's join to a
public room again, on our own heads. That ended the wait, but the user then had two joins, and a kick that followed only one of them was undone by the other. Signing the
user's leave mended that for one of the two orders only. An undone kick is worse than a wait, so we took it out.
It is now [sent on our own heads in the first place](a-second-users-join-waited-for-its-ancestors.md).
