# A killed start forgot that commits were lost

**Found by** a model testing the operator's tools.

**How it showed.** The next start signed a banned user's messages in most rooms.

**The cause.** The restore was noted before the rooms were marked, and that note says that the loss is dealt with.

**The fix.** The rooms come first.

**Test.** The story `a_killed_start_does_not_forget_that_commits_were_lost`.
