# Our own word came back as a confirmation

**Found by** reading.

**The cause.** A server that joined through us takes the states beside its join from us, and those may be the ones that our resident told. If it had a moderator, we asked it as a witness, and its agreement ended the check.

**The fix.** A server that is in the room, and that the state at our join lacks, confirms nothing. It can still correct or dispute. If a lie has left out an honest witness, that one's correction puts it back first.

**Another option** was to remember whom we have told. That misses a word that has passed through a third server.

**The test.** `a_server_that_joined_after_us_confirms_nothing`, of the state machine.

**What is left.** A witness that was there, lost its disk and came back through us still counts.
