# A bridge was sent a transaction ID twice

**Found by** a model testing clients and bridges.

**How it showed.** After a clock was corrected it dropped messages.

**The cause.** IDs of unqueued transactions were not saved.

**The fix.** Each is saved before it is used, which costs a commit.

**The test.** `no_transaction_id_is_used_again_after_a_clock_was_corrected`.
