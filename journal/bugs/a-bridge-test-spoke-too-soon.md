# A bridge's test spoke too soon

**How it showed.** Now and then the test with Heisenbridge waited in vain for the answer to a room's first command. So did one of 48 runs side by side.

**The cause.** The bridge creates a room, saves it as account data, and only then listens to it. The test joined and gave its command before that
save had returned, so the bridge acknowledged the transaction and dropped the command. The server had done nothing wrong.

**The fix.** The test waits for the bridge's greeting in each such room, as a person would. Its assertions and limits are the same.

**The test.** `interop::heisenbridge::messages_pass_both_ways_and_none_is_missed_across_a_crash`.
