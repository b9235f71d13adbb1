# A restore dropped every delayed event

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** A message that was scheduled before the backup was gone without a trace.

**The cause.** Any of them may have been sent or cancelled in the lost time.

**The fix.** All stay, and the ledger has the cancellations. At first those that were due ended in an error, which lost every one that fell due during the outage. Now the room catches up, and is searched for an event with the same sender, type and content that no transaction and no other delayed event accounts for. Only if there is none is it sent. If such an event has come back redacted, nothing can tell, and it ends in an error.

**Test.** `a_restore_sends_the_delayed_events_that_are_due_and_none_that_was_cancelled` and `a_restore_repeats_no_delayed_event_that_has_reached_a_peer`.
