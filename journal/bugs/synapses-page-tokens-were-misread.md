# Synapse's page tokens were misread

**Found by** a model testing imports.

**How it showed.** After the move, a scroll that had stopped within a fork skipped one side or repeated it. A token of `/threads` got 400.

**The cause.** Synapse pages by depth, and we went only by the order of arrival. We did not know the form of the other token.

**The fix.** The token of `/threads` is read.

A scroll begins at the furthest row that it has yet to give. Its later tokens carry Synapse's depth and place, and leave out the imported rows that Synapse gave.

**What is left.** A branch is taken to have ended after 20,000 rows of others, since a token must not have us read a whole room.

**Tests.** `a_scroll_through_a_fork_goes_on_after_an_import`, `a_list_of_threads_goes_on_after_an_import`.
