# Two forgeries shielded each other

**How it showed.** Two forged auth events had the same long line of rejected ancestors. What cited the older one stayed shown, or was withdrawn and shown again in turn, each time that the peers had failed to tell the states.

**The cause.** An event [stands if an ancestor is lost](servers-differed-on-levels-whose-parent-was-lost.md), and any that was being sought counted as lost. The other forgery had had it asked for a moment earlier.

**The fix.** An ancestor counts as lost only if the same event lacked it the last time too.

**The test.** `two_forgeries_on_one_way_do_not_shield_each_other`.

**The cost.** A true event whose way is long can be disowned for one more round. A forger who alone has the ancestors can still turn the verdict by serving them slowly, until 64 have come.
