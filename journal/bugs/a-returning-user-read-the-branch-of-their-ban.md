# A returning user read the branch of their ban

**How it showed.** In the audit, a server lost its disk, and its user came back through a resident that lacked their ban. Under partial state they read three messages that followed the ban, though history was for `joined` members.

**The cause.** An old event whose parent we lack is assumed to have the state before our join, and its descendants inherit that. This state had the user's join from before the loss, and history visibility took it for a known one.
It opened a branch from before that earlier stay just as well, and a message that was shown early behind such a branch.

**The fix.** A membership from before our join opens nothing on a branch that does not follow that join, until the full state there is known (`is_only_assumed`). If it kept a message from somebody, the sync is then `limited`.
Both syncs, `/messages`, `/event`, `/context`, search and notifications ask the same function.

The provenance of the state would not do as the test. In a busy room nearly every event has an assumed state somewhere behind it, so the server's other returning users would read nothing. And a resident's own messages shed it after a while.

**The tests.** Those in `tests/assumed_members.rs`, and the story `a_returning_user_cannot_read_the_branch_of_their_ban`, which tries each of those ways.

**The cost.** Where history is not shared, a returning user reads what crossed their new join only once its state is known, as a newcomer does. If no peer ever tells that state, they never do.

**What is left.** A message that follows both our join and a branch with a hole is read, even if we hold a ban from beyond that hole. [Nothing shows that it descends from the ban](../showing-messages-early.md#a-ban-that-has-not-reached-us).
What other servers are given on an assumed state [is unchanged](../giving-on-a-guess.md). A bridge is sent the events of the rooms that its users are in, whatever the history visibility.
