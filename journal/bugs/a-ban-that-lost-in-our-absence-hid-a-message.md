# A ban that lost in our absence went on hiding a message

**Found by** a model that read the tests.

**How it showed.** A message soft-failed for its sender's ban. The ban lost in resolution while we were out of the room, and the message stayed hidden after our return.

**The cause.** We could not tell a ban that had lost from one that our new resident lacked.

**The fix.** If our join descends from the ban, the resident had it. That is looked at when the state turns full, and again when the absence has been fetched.

**The tests.** `a_message_is_shown_if_its_senders_ban_has_lost_while_we_were_out`.

**What is left.** A message that crossed a mute or a removal which stands is the same bytes as one that evades it (P1).
