# A stored deep push rule still erased the others

**Found by** a model testing an earlier fix.

**How it showed.** A user whose rules `5cb5c065` had stored too deeply nested still had only the defaults.

**The cause.** New rules were checked, but stored content that could not be parsed counted as none. Tags and the wish for no invites were read in the same way.

**The fix.** What lies too deep is emptied on reading, and the rest counts. Rules that an edit has already overwritten cannot be had back.

**The test.** `a_stored_rule_that_is_nested_too_deeply_costs_no_other`.
