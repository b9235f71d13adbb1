# A lost redaction was forgotten before it was made again

**Found by** a tester.

**How it showed.** After a restore the text stayed on every server if its event had not come back yet, and on the others if its sender had been kicked. An event that came back whole was shown while the room caught up.

**The cause.** The debt was deleted after one attempt, whatever came of it, and only what the copy had was erased.

**The fix.** It is owed until a redaction is in force. It is signed without its target, or by another member. A message that is owed is stored without its content, and a state event is hidden when read.

**The test.** The first three in `disks/owed_redactions.rs`.

**The cost.** Showing or storing an event tests one more bit in memory. A redaction may name an event that no server has.
