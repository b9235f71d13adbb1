# A remote user's 21st thread receipt deleted the first

**Found by** a model testing clients.

**How it showed.** Of receipts in 25 threads, 20 were kept.

**The cause.** The bound on invented threads applied to real ones too.

**The fix.** Only a receipt in a thread that we know nothing of evicts others, and only those that have no place in the log.

**The tests.** `another_servers_user_keeps_a_receipt_in_each_thread_of_the_room`.

**The cost.** A look-up for each such receipt. The rows are charged to their server's share of the disk.
