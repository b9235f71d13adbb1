# Invented readers had an honest server refused

**Found by** a model reading [the fix that caused it](many-omitted-readers-held-up-their-server.md).

**How it showed.** Under partial state, one server's receipts of invented users filled the room's share of the disk. Another server's second receipt then got 429.

**The cause.** The share is the room's, and does not ask who has used it up.

**The fix.** Beyond the share, a server may still have its part of 10,000 receipts, which are divided equally among the servers that have any in the room.
A server with more is refused until the state is full. We cannot tell its readers from invented ones, and the disk must not fill up.

**The test.** `a_server_whose_invented_readers_fill_the_disk_takes_nothing_from_another`. `invented_readers_that_fill_the_disk_take_nothing_from_a_very_large_server` is expected to fail.
