# A banned server's messages stayed in a newcomer's timeline

**How it showed.** While our state was partial, a server that had been banned from a closed room pushed a message on parents from before the ban. It was shown, and stayed when the state was full.

**The cause.** Nothing soft-fails under partial state. [The rule that makes up for that](../which-old-events-are-history.md) looked only at events that claim to be older than our join, and this one bore its true date.

**The fix.** Under partial state that rule also takes in whatever comes from a server that is not listed as being in the room.

**The test.** `a_message_that_a_banned_server_pushes_under_partial_state_is_withdrawn_whatever_its_depth`.

**The cost.** A true message that crossed its sender's ban just before our join is withdrawn, unless a member has built on it. So is one whose sender's join has lost to the room's closing. Servers with full state hide it too.

**What is left.** A banned user whose server has another member can still do this, and so can any in a public room, by joining first (`a_banned_users_message_under_partial_state_is_withdrawn_though_their_server_is_listed`). A change of state [stays too](a-banned-users-change-of-name-stayed.md#what-is-left). To mark every event under partial state would cost a second pass over all of them.

The rule has changed since: [what was hidden or redacted stays so](../what-was-hidden-stays-so.md).
