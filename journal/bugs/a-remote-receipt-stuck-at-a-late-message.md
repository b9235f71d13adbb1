# Another server's receipt stuck at a late message

**Found by** a tester.

**How it showed.** Its user read a message that had reached us late, and then the one that follows it. We went on showing the first receipt.

**The cause.** A receipt never moves back, and other servers' were still compared by their rows.

**The fix.** They go by their places, as our own do. Among late messages with the same anchor, the last to come counts.

**Test.** `another_servers_receipt_goes_on_from_a_late_message_and_never_back_to_it`.

**Cost.** One more read for each event that a batch of receipts names.
