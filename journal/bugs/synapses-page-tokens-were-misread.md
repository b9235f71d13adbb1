# Synapse's page tokens were misread

**Found by** a model testing imports.

**How it showed.** After the move, a scroll that had stopped within a fork skipped one side or repeated it. A token of `/threads` got 400.

**The cause.** Synapse pages by depth, and we went only by the order of arrival. We did not know the form of the other token.

**The fix.** The token of `/threads` is read.

**What is left.** The scroll, whose story is expected to fail. It would have to begin at the furthest row that it has yet to give, and its later tokens to carry Synapse's depth.

**Tests.** `a_scroll_through_a_fork_goes_on_after_an_import`, `a_list_of_threads_goes_on_after_an_import`.
