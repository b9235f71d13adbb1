# A list narrowed a subscription's state

**Found by** a model testing everyday chat.

**How it showed.** A subscription to `["*", "*"]` came with no member but the user.

**The cause.** All configurations were joined into one, so that a list's entry for a type narrowed another's wildcard.

**The fix.** Only its own entries narrow a wildcard.

**The test.** `a_list_does_not_narrow_the_state_that_a_subscription_asks_for`, `only_its_own_entries_narrow_a_wildcard`.
