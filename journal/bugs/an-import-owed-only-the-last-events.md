# An import owed peers only the last events

**Found by** a model reading the documents.

**How it showed.** Of what Synapse had not delivered, only the last 10,000 events of a room were sent.

**The cause.** A bound on a list in memory.

**The fix.** The bound is gone. That costs 16 bytes for each of our own events while its room is imported.

**Test.** None has that many events.
