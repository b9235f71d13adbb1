# A removed bridge's backlog kept redacted text

**Found by** a tester.

**How it showed.** A dead bridge was removed. A message in its saved transaction was redacted, and its text stayed in the database, and so in backups, long after `redacted_for`.

**The cause.** A saved transaction was revised only just before it was sent. So those of a removed bridge never were, nor those behind a transaction that a dead one did not take.

**The fix.** Each pass that erases redacted content first revises all saved transactions.

**The test.** `redacted_text_leaves_the_backlog_of_a_bridge_that_has_been_removed`.

**The cost.** Such a pass reads the saved transactions, which are about a hundred events for each bridge that is down, and the items that it has refused. Text that expires or is purged still stays there, since the bridge is owed it.
