# A repeated redaction was refused after a demotion

**Found by** a model testing clients.

**How it showed.** This story failed: A moderator redacts and is demoted. Her client repeats the request, and must get the same answer.

**The cause.** Her power was checked before the transaction was looked up.

**The fix.** A repeat is answered first, also after a suspension.

**The test.** `a_redaction_can_be_repeated_after_a_demotion`.
