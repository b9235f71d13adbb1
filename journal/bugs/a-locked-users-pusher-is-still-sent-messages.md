# A locked user's pusher was sent messages

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** The gateway got their text.
- **Cause.** Pushers never read the lock.
- **Fix.** A pusher passes over what it finds during a lock.
- **Test.** `a_locked_users_pusher_is_sent_nothing`.
