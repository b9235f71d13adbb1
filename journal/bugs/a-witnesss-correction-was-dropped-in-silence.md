# A witness's correction was dropped in silence

**Found by** the simulator, in seed 107000754 at `74815e76`.

**How it showed.** A resident left an invite out of the state, and an honest witness named it. The log said that the state was corrected, but it stayed as it was. The liar then agreed with it, and the flag ended.

**The cause.** The invite cited an old event that we held without a key, and on which the state at our join did not rest. Nothing may rest on such an event, so the invite was taken out again as the state was stored. The comparison counted the edits that it had asked for.

**The fix.** It counts the entries that are stored. One that is dropped is treated as an event that we reject: keys are sought again, the witness disputes the state and is asked again, and a removal or a stricter setting closes meanwhile.

**The test.** `a_witnesses_correction_that_rests_on_a_keyless_event_is_not_dropped_in_silence`.

**The cost.** One more turn of the writer for each correction. If that key never comes and the history is too long to replay, the state stays flagged.
