# A state without a listed event passed for final

**Found by** a model reviewing the stated limits.

**How it showed.** A room turned full without an event that a witness had listed and nobody in reach served. Only the log said so.

**The cause.** The two minutes of ruling 20 turned an unknown entry into an absent one.

**The fix.** The state is flagged as interim until the event turns up, which may be never. It costs a join nothing. To stay partial would let one dead witness block full state for good.

**The test.** `the_state_is_interim_while_it_does_without_an_event_that_a_witness_has_listed`.
