# A redacted invite leaves a newcomer's state interim

**Found by** a model testing federation. The state was full and right, and stayed flagged until a restart.

**The cause.** Not confirmed. `Rooms::attend` may drop the mark for stripped state of a room that is not yet established.

**The fix.** That guess was right, and held for every worker that is told only of a change. So all of a room's work is reported again when it is established.

**The test.** `a_redacted_invite_does_not_leave_a_newcomers_state_interim`.
