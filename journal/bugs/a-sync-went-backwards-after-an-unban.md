# A sync went backwards after a ban or an unban

**How it showed.** A user who is out is shown their ban and unban. When they came back, the timeline reached back beyond those, to what the same moderator had sent before.

**The cause.** The timeline was cut after the user's last leave or ban only if that was among its entries. Under `joined` or `invited`, it is not.

**The fix.** That event is also looked up in the state at the client's token, behind any invites and knocks.

**The test.** `a_timeline_does_not_go_back_behind_an_unban_that_history_visibility_hides`.
