# A withheld auth event held up the state for minutes

**How it showed.** A member served an ancestor and withheld its auth event. Later changes of state waited for eight minutes, and afresh after a restart.

**The cause.** Such an event had the same patience as a long honest gap that is being filled.

**The fix.** That patience holds only while ancestors keep coming, at a hundred or more between two reviews. Otherwise we ask for a state at the second review.
A member that serves ancestors without end still gets eight minutes: nothing tells them from an honest gap.

**Test.** `an_event_that_is_served_and_leads_nowhere_holds_up_its_descendants_for_two_reviews`.

**The cost.** An honest gap that comes more slowly than that is bridged after two minutes, on a peer's word until it is filled.
