# A locked user refreshed their tokens

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** `/refresh` gave 200 during a lock.
- **Cause.** It never read the lock.
- **Fix.** It refuses. OAuth answers 429, since its clients log out on other refusals.
- **Test.** `a_locked_user_cannot_refresh_their_tokens`.
