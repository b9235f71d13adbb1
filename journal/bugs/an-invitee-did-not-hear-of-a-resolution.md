# An invitee did not hear of a resolution

**Found by** a model checking a record of clients' requests.

**How it showed.** After a cut of 2 s, a kick that lost still ended an invite, and a ban that crossed an invite did not.

**The cause.** The inviter's server passed on only an end that cited the invite, and never the invite's return. The first half came with the fix that let any moderator end an invite.

**The fix.** It passes on each such change of its state. The invitee's server keeps the preview with the end, and takes the invite back from the inviter's server alone. A crossing ban that is shallower than the invite still cannot be told from one that was lifted before it.
A model testing this fix found that the invite stayed away if the crossing ban was lifted. It now comes back after any end that we would have taken. A return is not counted against the rate of invites.

**The test.** `an_invite_comes_back_if_its_kick_loses`, `an_invite_comes_back_if_the_ban_that_crossed_it_is_lifted` and `a_ban_ends_the_invite_that_it_crosses`.
