# One push rule erased the others

**Found by** a model testing clients and bridges.

**How it showed.** After a deeply nested rule the others were gone.

**The cause.** What could not be read back counted as the default.

**The fix.** Such an edit is refused. Rules that are stored already are not mended.

**The test.** `a_deeply_nested_push_rule_erases_no_other`.
