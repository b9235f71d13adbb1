# A parent that came with history stayed blank

**How it showed.** In the simulator (507226 at `e817ffb6`) a server showed a message without its content for good, though others had the words.

**The cause.** The message was a missing parent, and first came redacted, in a page of history that was fetched to check a state. It was then added from the store. Only a scroll sought the content of such a page, and only of what it added itself.

**The fix.** Whoever fetches a page has the content sought of each redacted copy in it that does not seem older than our join.

**The test.** `a_missing_parent_gets_its_content_though_a_page_of_history_brought_it_without`.

**The cost.** A record for each such copy, and requests under the same quota as for any other.

**What is left.** A copy that is both shallower and earlier than our join gets its content only when a scroll reaches it.
