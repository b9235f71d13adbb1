# A silent room did not come back after a restore

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** A room that was joined after the backup stayed lost, if its peers were plain and nobody spoke or read there.

**The cause.** Nothing on our side named the room.

**The fix.** The ledger has our users' joins and leaves, and a few peers of each room. After a loss we fetch each join that the database lacks, and treat it as a reminder. That costs each change of a local user's membership a second sync.

**The test.** The story `the_ledger_brings_us_back_to_a_silent_room`.
