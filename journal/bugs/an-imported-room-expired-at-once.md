# An imported room expired at once

**Found by** a tester.

**How it showed.** A server that had run for longer than `retention.messages_for` imported a room's export. All its messages were gone five seconds later.

**The cause.** The import marked every live event at stream position 0. Retention asks where a room's log ended at a position, and took the whole room for older than any other.

**The fix.** Such events get no past marks. The room's only mark is that of the commit which makes it appear, as in an import of plain events.

**The test.** `an_imported_rooms_history_counts_from_the_import`.

**The cost.** None.
