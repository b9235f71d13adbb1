# `/relations` gave the edited text of a redacted message

**How it showed.** Whoever had the ID of a message that was edited and then redacted could list its edits, which have the text.

**The cause.** Only the bundled aggregation left out the edits of a redacted event.

**The fix.** `/relations` leaves them out too, also when it recurses. They stay in `/messages`, as in Synapse.

**The test.** `the_edits_of_a_redacted_message_are_not_listed`.
