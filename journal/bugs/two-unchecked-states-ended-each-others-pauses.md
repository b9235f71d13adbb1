# Two unchecked states ended each other's pauses

**How it showed.** In the simulator a banned server had supplied states that nobody would check. It asked its peers for states and history eleven times a second, and did not slow down in the 40 minutes before the seed ran out of CPU.

**The cause.** When a witness is asked about one state, the others that it has yet to answer for come along, and that made them due. If one state came while another's round was under way, their rounds ended
at different witnesses. So whenever one began its pause, the other's next question ended it.

**The fix.** A state that is pausing still comes along, but only an answer ends its pause. A failure meanwhile does not use up the witness's turn in the next round. It is in [machine.rs](../../crates/wade-resync/src/cross_check/machine.rs).

**The test.** `a_state_that_comes_during_a_round_does_not_end_the_pauses_of_an_earlier_one`.

**The cost.** Where that happened, a witness that comes back is now heard after the usual pause, and not at once.
