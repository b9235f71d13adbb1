# A rejoin withheld confirmed receipts for good

**Found by** a tester.

**How it showed.** A lazy client that synced under a rejoin's partial state never got the receipts from an earlier stay. A new login had them.

**The cause.** A room that had once had unconfirmed receipts withheld those of omitted users until the server stopped. Only a new one had them given again at full state.

**The fix.** Whoever withholds a receipt under partial state has the room watched, so the two cannot part. Not withholding them at all was built first, but would show the receipts of users who were banned during the absence.

**Test.** `a_receipt_from_an_earlier_stay_reaches_a_running_client_after_a_rejoin`.

**Cost.** One small commit when a room begins to be watched.
