# A disputed ban closes though it has lost

**Found by** the simulator, in seed 107001187 at `74815e76`. It is open.

**How it showed.** A user was banned, and a member's old fork undid the ban. They joined again. Their server took that member's state at an event with an invented parent, and honest witnesses disputed it for good. The user was joined everywhere, and was never shown a message of shared history.

**The cause.** The witnesses' old state has the ban, so it is [attested](../attested-changes.md). An attested removal ends when a later member event cites it. One that has lost in resolution is cited by nothing.

**The fix.** None is built.

| cure | what is wrong with it |
|---|---|
| End it once our own state has the user joined again. | Our state is the one in dispute, so that is the hidden ban's leak again. |
| End it once the same witnesses have the user joined now. | Under `joined` history, the messages between the ban and its undoing would then be read by the false state. |
| Have it close only the rows up to the head at which the witnesses said so. | It looks right. It takes a new field in a saved record, and a request for the present state while a dispute lasts. Not tried. |

**The test.** `a_ban_in_a_disputed_state_closes_nothing_new_once_it_has_lost` is expected to fail.
