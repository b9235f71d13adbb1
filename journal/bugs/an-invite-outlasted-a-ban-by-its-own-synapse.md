# An invite outlasts a ban by its own Synapse

**Found by** a model testing clients against Synapse.

**How it showed.** A user of Synapse invited ours, and banned him. His syncs kept the invite.

**The cause.** Probably Synapse sends us no ban, though it sends a kick. We never ask.

**What was tried.** We asked a plain inviter for a leave's template after a minute, and in the end every ten. On that build the simulator's seed 219 gave a server a message that it may not read. That has not been traced, so the change was left out.

**The fix.** We [ask about every invite](../asking-about-invites.md). That build was not kept, and a seed goes differently on each, so seed 219 could not be played again.

**The test.** The story `an_invite_ends_though_its_synapse_does_not_tell_of_the_ban`.
