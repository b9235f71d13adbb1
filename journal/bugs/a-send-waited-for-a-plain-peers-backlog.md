# A send after a restart waited for a plain peer's backlog

**How it showed.** After a start, a room's first request waited for as long as a plain peer's backlog took to fetch, up to 30 s.

**The cause.** We wait to learn whether our disk is old. A Wade peer says whether it has events of ours that we lack. A plain one cannot, so we looked through all that it had.
But ruling 13 holds sends only when we know of a loss.

**The fix.** A plain peer's backlog has `federation.catch_up_wait_ms`, as a silent peer does. The fetching goes on after that, and the first event of our own that it brings stops the signing.
A Wade peer's backlog is waited for as before.

**The test.** The story `a_send_after_a_restart_waits_for_a_plain_peers_backlog`.

**The cost.** After an old disk that the server is not told of, in a room where only plain peers have the lost events, it may now [show and sign on the old state](../../docs/disks.md#when-it-does-not)
until the backlog reaches one of them. `wade restored` or a longer `catch_up_wait_ms` prevents that.
