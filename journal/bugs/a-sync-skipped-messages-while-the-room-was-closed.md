# Messages that a sync skipped while the room was closed never came

**Found by** a review, and shown by a tester.

**How it showed.** Four messages were shown early. The room was invite-only for a moment, in which a phone synced. No timeline or gap ever gave them to it.

**The cause.** A sync decides when it runs whether a row without a state may be read. The writer owed a notice only if the room was closed when the row was added or when it got its verdict.

**The fix.** Each commit notes where the log stood when the last closure or restriction ended. A row before that owes a notice at its verdict. Marking every such row instead would repeat all early messages in every later gap.

**Test.** `an_early_message_owes_a_notice_only_if_the_room_was_closed_before_its_verdict`.

**Cost.** Four look-ups in the current state for each commit, and a write when a room opens or closes. A message that never gets a verdict still has no notice.
