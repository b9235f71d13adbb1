# A locked user's pusher was sent messages

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** The gateway got their text.
- **Cause.** Pushers never read the lock.
- **Fix.** A pusher passes over what it finds during a lock.
- **Test.** The story of the same name as this file.
