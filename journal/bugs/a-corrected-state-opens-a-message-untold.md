# A message that a corrected state let a user read reached no sync

**How it showed.** In the simulator, a newcomer's running client never got an honest message that `/messages` had.

**The cause.** The message followed one parent of the join, and the other parent had made history visible only to members. Under partial state
the state before the message was taken to be that at the join, so the sync passed over it. The full state then allowed it, but only an event that
was withdrawn or reinstated made a sync `limited`.

**The fix.** Where authorizing a message again finds a state before it that opens it to any of our users, clients get a gap notice.

**Test.** `clients_are_told_of_a_message_that_a_corrected_state_lets_them_read`.

**The cost.** One more `limited` sync after such a correction, and one look at the history visibility for each message whose state has changed.
