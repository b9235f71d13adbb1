# A restore dropped every delayed event

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** A message that was scheduled before the backup was gone without a trace.

**The cause.** Any of them may have been sent or cancelled in the lost time.

**The fix.** Those that are not due stay, so a cancellation after the backup is lost like any other write. Those that are due were probably sent, and the room cannot tell us. They end in an error that their sender can read, with their content.

**Test.** `a_restore_keeps_the_delayed_events_that_are_not_due_and_repeats_none_that_was`.
