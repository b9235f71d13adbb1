# The ledger kept redacted and purged text

**Found by** a model testing backups.

**How it showed.** An invite's reason, and the name and topic that came with it, stayed in the ledger after their redaction or the room's purge.

**The cause.** The file was compacted only from 1 MiB on, and a join did not count as outdating an invite.

**The fix.** It does, and the file is compacted whenever erased text is cleared from the database.

**Tests.** `the_ledger_keeps_no_text_of_a_purged_room`.
