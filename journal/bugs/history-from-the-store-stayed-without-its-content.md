# History that came from the store stayed without its content

**How it showed.** In the simulator (503512 at `e817ffb6`) a user came back after an empty disk, scrolled back, and found their own old message blank for good. Three other servers had its words.

**The cause.** A server that had joined later gave a redacted copy, which was only stored. History then went on from what the store held. Content was sought only after a peer's page had been added whole.

**The fix.** It is also sought for what history takes from the store, and for a page that fails after part of it was added.

**The test.** `history_that_was_held_without_its_content_before_it_was_added_gets_it`. The page that fails halfway has none.

**The cost.** Such a scroll waits for the content as any other does, for up to 10 s.

**What was left.** A crash in those seconds [lost the search](a-crash-during-a-scroll-left-a-message-blank.md).
