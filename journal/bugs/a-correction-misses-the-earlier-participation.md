# A corrected lie left events from before a rejoin rejected

**How it showed.** In the simulator (seeds 770003381 and 881000532). A liar left the founder out of the state at our first join, our user joined again, and a witness corrected the lie. The founder's power levels stayed rejected.

**The cause.** Re-authorization began at the present participation, since the event had been added to the graph again after the rejoin.

**The fix.** It begins at the participation of the event's first row.

**Tests.** `a_correction_reaches_a_participation_that_ended_under_partial_state`.

**The cost.** Such a correction authorizes more of the log again.
