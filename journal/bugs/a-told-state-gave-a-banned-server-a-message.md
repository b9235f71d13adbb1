# A state that one peer told after our join gave a banned server a message

**Found by** the simulator.

**How it showed.** In seed 6, a liar told the state before an old message without a ban. The banned server fetched the message 20 s later, and a witness corrected the state 9 s after that.

**The cause.** A removed server may read whatever has it joined in the state before, and a told state is used before it is checked.

**The fix.** Such a message is withheld while any told state is unchecked or disputed, unless the exit that we know is at least as deep as the message.

**The tests.** `a_state_that_one_peer_tells_after_our_join_gives_a_banned_server_nothing`.

**The cost.** A removed server waits for a message that crossed its removal and lies beside our join.
