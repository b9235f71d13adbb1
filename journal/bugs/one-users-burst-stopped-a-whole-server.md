# One user's burst stopped a whole server

**Found by** a tester.

**How it showed.** A plain server's user sent 60 MB of messages for devices. After 36 MB its transactions got 429, and all else that the server had for us waited behind them.

**The cause.** What was beyond the user's 32 MiB a minute was refused, however much room the disk had, and [a transaction is refused whole](../what-a-bound-must-refuse.md#one-user-of-a-server-that-has-one-queue).

**The fix.** The excess is stored, up to 128 MiB a day for each server and 512 MiB for all, and within the server's share of the disk. It does not count against the rate of the server's other users.

**The test.** `a_burst_beyond_one_users_rate_does_not_stop_a_server_that_has_one_queue`.

**The cost.** A member can store that much more, and sooner.

**What is left.** A flood that goes on is still refused. To acknowledge and drop it would lose confirmed messages. `a_sender_over_the_rate_does_not_stop_a_server_that_has_one_queue` sends a gigabyte, and is still expected to fail.
