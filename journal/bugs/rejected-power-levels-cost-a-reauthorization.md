# Any member could have the whole log authorized again, as often as it liked

**How it showed.** A member without power sent power levels with a false depth, which were rejected. It then sent them again with their content, or redacted them. Each time the room authorized its whole log again.

**The cause.** When power levels gained or lost content that the rules read, we took it that something might have rested on them.

**The fix.** Nothing is authorized again for an event that fails its own auth events in both forms.

**Tests.** `power_levels_that_their_sender_had_no_right_to_cost_no_reauthorization`.

**The cost.** None. Whoever once had the rank to change the levels can still cause it.
