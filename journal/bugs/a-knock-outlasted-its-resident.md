# A knock could not be taken back once its resident had left

**Found by** a model testing knocks.

**How it showed.** The user was shown as having left, and the room kept the knock.

**The cause.** The knocker's server knows only its resident and the senders of the room's settings. All of those had left, and answered 404.

**The fix.** A server that has left still takes the leave of a user who is knocking in its last state. It owes that to the servers that were in the room, and answers 200 only once one has taken it.
We did not list the room's servers in the answer to a knock, since anybody can knock.

**The test.** `a_knock_whose_resident_has_left_is_taken_back_though_that_was_the_founders_server`.

**The cost.** The leave lies on old heads, and so makes a fork, in which it can lose to a later invite.

**What is left.** A plain resident does not do this.
