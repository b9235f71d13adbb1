# A join that lost in a long partition stayed at home

**Found by** a model testing long partitions.

**How it showed.** For minutes a user was joined on her own server alone, and sent to nobody.

**Cause.** The heads for her server were frozen after 256 rows, before the shallower branch had been merged.

**Fix.** The wait goes on while the states are forked and a head is shallower than the heads were when the server dropped out. That server may learn of more events, without their content.

**Test.** `tests/long_partitions.rs` in wade-rooms.
