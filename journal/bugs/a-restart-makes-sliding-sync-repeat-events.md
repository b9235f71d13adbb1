# A restart makes sliding sync repeat events

**Found by** a model testing clients.

**How it showed.** After a clean restart a `pos` was accepted, and the answer repeated every room's timeline. The rooms are marked `initial`, so a client that obeys that shows nothing twice.

**The cause**, from reading the code. Connections are only in memory (`sync/sliding/connection.rs`), and a room that a connection does not know is given afresh.

**The fix.** A connection's rooms are [saved when they change](../sliding-sync.md#a-restart).

**The test.** `sliding_sync_repeats_no_event_after_a_restart`.
