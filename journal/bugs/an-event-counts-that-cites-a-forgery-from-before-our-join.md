# An event counted though it cited a forgery from before our join

**How it showed.** A departed moderator signed power levels on top of a message of her own, both rejected everywhere. A member's message that cited those levels was shown on a newcomer only.

**The cause.** The levels were to be judged by the state before them or their parent, and Synapse tells none before an event that it has rejected.

**The fix.** Once every peer has failed to tell it, such an auth event counts as rejected if neither the state at our join nor the present one allows it, and the former does not rest on it
([since replaced](../told-states.md#old-auth-events-whose-state-nobody-tells)). The state is still sought, and decides if it comes.

At first that let a member undo a ban. Its forgery cited a true join from a branch beside our own, which fell with the forgery, and so did the ban that cited it.
So an event is also spared if the present state rests on it by an event of another server than the one that cited the forgery.

**Tests.** `news_that_cites_a_forgery_is_withdrawn_though_the_forgerys_parent_is_forged_too`, `news_that_cites_a_true_event_is_shown_again_once_a_peer_tells_the_state_there`,
`a_forgery_takes_no_true_event_with_it_that_a_ban_rests_on`.

**The cost.** An event that cites a true one which has lost in resolution, and whose sender has since lost the right to it, is withdrawn for as long as no peer tells the state there.
A member with a second server name can still have a forgery spared.

**Later.** That made [servers differ on true events](servers-differed-on-levels-whose-parent-was-lost.md), so the parents are now followed first.
