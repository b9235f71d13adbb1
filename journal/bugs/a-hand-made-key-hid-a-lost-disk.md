# A hand-made key hid a lost disk

**Found by** a model reviewing the design's limits.

**How it showed.** After an empty disk a message did not follow its sender's last.

**The cause.** The shape of the key's version decided whether it had had a database.

**The fix.** Any key without a database is a loss, unless `key-is-unused` is beside it.

**Test.** `a_key_that_was_made_by_hand_beside_no_database_is_taken_for_a_lost_disk`.
