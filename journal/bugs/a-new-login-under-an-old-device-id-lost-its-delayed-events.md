# A new login under an old device ID lost its delayed events

**Found by** a model testing an earlier fix.

**How it showed.** A bot logged out and in, and scheduled a message under a transaction ID that it had used before. It got 200, and nothing was sent.

**The cause.** The request's digest named the device only by its ID.

**The fix.** It names the device's family of tokens too, by `Store::transaction_scope`.

**The test.** `a_transaction_id_lasts_as_long_as_its_device_and_is_free_for_a_later_one_of_that_name`.
