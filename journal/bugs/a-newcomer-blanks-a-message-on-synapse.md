# A newcomer blanks a message on Synapse (open)

**Found by** a model testing the core.

**How it showed.** Under `joined` history Synapse missed a message, and asked a newcomer for it. It kept the stripped copy that the newcomer had rightly been given. A Synapse in the newcomer's place does the same.

**The cause.** We serve what we hold, even if that is stripped and the asker is owed it whole.

**The fix.** None yet. If we only withheld the copy, Synapse might drop what follows it for as long as no other server is in reach. To withhold it while its own server lives is untried.

**The test.** `an_honest_newcomer_blanks_no_message_on_synapse` is expected to fail.
