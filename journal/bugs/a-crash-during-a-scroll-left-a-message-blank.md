# A crash during a scroll left a message blank

**How it showed.** A peer's page of history had a message without its content. We added it, asked its author, and crashed. The message stayed blank for good.

**The cause.** The search was noted on disk only after the first servers had failed, and no later scroll fetches that page again.

**The fix.** The commit that adds a redacted copy to history also notes the search, under our own name. A scroll or a join feed that lives to see to the event drops that note. Otherwise the next start takes it up.

**The test.** `history_gets_its_content_though_we_crash_while_we_ask_for_that`.

**The cost.** A row for each such copy, and one more commit for a page that has any. Notes that a start takes up share the strangers' hundred places, and the rest take turns.
