# A rejected invite passed for its user's last event

**How it showed.** In the audit. A user rejected an invite, came back through a resident that lagged, and sent a message. After another return, her next message did not follow that one.

**The cause.** The rejection had gone by way of a resident, and came back to us after the message. We took the deeper of the two for her last event, and its branch was the longer.

**The fix.** A user's own leave does not take the place of an event of theirs that is dated later, unless it is seen to descend from that. At first it did not even then, so a clock that went back had the next message skip the leave.

**The tests.** `a_message_follows_the_last_one_though_an_earlier_event_of_its_sender_is_deeper` and `a_message_follows_a_leave_before_which_our_clock_went_back`.

**The cost.** If our clock goes back between a user's last message and a leave that is not seen to descend from it, their next message need not follow that leave.

**What is left.** If the clock has gone back between the rejection and the message, the rejection is still taken for the last.
