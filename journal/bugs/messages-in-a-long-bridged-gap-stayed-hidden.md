# Messages in a long bridged gap stayed hidden

**How it showed.** A gap that takes over eight minutes is bridged while it is still being fetched. What a user said in it stayed hidden if they had left by its end.

**The cause.** Those messages soft-fail against the bridge's state. They were tested again when the gap was filled, but not if it had over 1,000 events.

**The fix.** [The walk back](../../crates/wade-rooms/src/engine/timeline/filled_gaps.rs) goes on over as many turns as it needs, and outlasts a restart.

**Test.** `a_message_deep_in_a_bridged_gap_is_shown_though_its_sender_has_left_and_we_restart`.

**The cost.** Such a gap is read from disk once more. A room has a new field, which is empty in an older database.
