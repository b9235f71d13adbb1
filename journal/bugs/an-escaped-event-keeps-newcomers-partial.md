# A valid event that Synapse writes with escapes kept every newcomer partial

**How it showed.** A member put 60,000 DEL characters into their member event. No newcomer got full state again, even after the member was banned.

**Cause.** Synapse's answers write each such character in six bytes. We dropped any event whose text was over four times the limit.

**Fix.** The text may have 2 MiB, which leaves room for an `unsigned` that quotes several more such events. Only the canonical size is judged.

**Test.** `events_that_synapse_writes_six_times_as_long_are_taken`, against Synapse.
