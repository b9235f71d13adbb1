# A server was taken to lack old branches

**Found by** a model that held the bounds against ruling 27.

**How it showed.** In a test. A plain server's page cited many parents, each over a page older than the next. We took it to lack most of them, and history may go on without what every server lacks.

**The cause.** It was asked for those parents in eight rounds at most, and each round reached one.

**The fix.** The rounds go on for as long as each finds a parent.

**The test.** `every_parent_is_found_though_each_page_reaches_only_one`.
