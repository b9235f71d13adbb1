# A bridge kept a forgery that was withdrawn early

**How it showed.** A forged name was rejected while the room still waited for the state before some other event. The bridge was sent the forged name a second time, and never the true one.
Neither it nor any client was given a redaction.

**The cause.** A partial state keeps a rejected event until it is full. So the forgery seemed to count, and to stand in its own place. When the state turned full, the withdrawal was in the past.

**The fix.** A rejected event is redacted wherever it stands. A slot for which partial state has a rejected event, or an omitted member, is put right when the state turns full.

**The test.** `a_forgery_that_is_withdrawn_before_the_state_is_full_is_put_right_too`.

**The cost.** When a room's state turns full, each bridge in it reads the room's withdrawals once.
