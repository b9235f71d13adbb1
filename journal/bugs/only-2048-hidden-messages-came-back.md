# Only 2,048 hidden messages came back

**Found by** a model testing long partitions.

**How it showed.** Of 3,000 messages whose sender's join had lost, 952 stayed hidden once he was let in.

**Cause.** The list of hidden rows forgot its oldest.

**Fix.** They move to a record for each sender. All of a sender's rows are looked at in one turn. Rows that were forgotten before are found by reading an older room's log once, as far as its last soft failure: the row has the state that hid the message.

**Test.** `tests/long_partitions.rs` in wade-rooms.
