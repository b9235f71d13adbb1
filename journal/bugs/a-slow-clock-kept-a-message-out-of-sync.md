# A slow clock kept a message out of a newcomer's sync

**Found by** a model that read the code.

**How it showed.** A lagging server with a slow clock sent a message before it had heard of our join. The message came only into `/messages`, after a `limited` sync.

**The cause.** It was both shallower than our join and dated before it, and we had fetched it, so it passed for history.

**The fix.** If its own server cites it from an event that is deeper than our join and also dated before that, the clock is slow, and the message is news.

**The test** is `a_message_that_crosses_our_join_reaches_a_sync_though_its_servers_clock_is_slow`.

**What is left.** If only other servers cite it, or it lies further back on its branch, it looks the same as a message that was truly sent before our join.
Only the resident can tell them apart, and a Wade resident [now does](../the-first-screen.md#history-ends-at-the-offer) (`a_message_from_a_slow_clock_reaches_a_sync_though_only_another_server_cites_it`).
