# A banned user read on past a missing parent

**Found by** a review.

**How it showed.** While a short gap took 8 s to fetch, she got 17 to 19 messages from after her ban. While her moderator's key stalled she got three.

**The cause.** An open room shows a message past a missing parent, and witnesses named who was out only in a long gap.

**The fix.** Once a parent has been missing for 0.2 s, two Wade witnesses are asked. The pause between questions doubles up to 30 s, since any member can keep a parent missing.
Messages do not wait for the answer, or a dead witness would delay each of them. So a witness that takes over half a second can still be too late.

**The tests.** `a_witness_is_asked_who_is_out_while_a_parent_is_missing`.

**The cost.** Two small requests for each such gap, and at most ten a second from one server in a room.
