# Going back to an earlier release undid redactions

**Found by** a tester.

**How it showed.** 9ad26035 restored its backup with the ledger in place, and showed the text.

**The cause.** The entry had gained a field, so that build skipped its line.

**The fix.** The file has the entry in both shapes, under one number.

**The test.** `a_redaction_is_in_the_ledger_in_the_shape_that_9ad26035_reads_too`.

**The cost.** About 100 bytes for each redaction.
