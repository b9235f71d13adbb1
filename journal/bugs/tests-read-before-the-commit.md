# Tests read a room before its commit

**Found by** CI, and then once in 200 runs of `a_scroll_gives_no_empty_page_while_a_long_branch_that_has_turned_up_is_fetched`.

**How it showed.** The scroll ended with the late branch, and not with its fork.

**The cause.** The test waited for a line of the engine's log, which is written before the turn is committed. Its first page was read in between, and so passed the fork before the branch had come. The server was right. Some forty waits had this race.

**The fix.** The writer logs the end of each turn, and `Server::logs` waits for that after any line of the engine's. No assertion changed.
