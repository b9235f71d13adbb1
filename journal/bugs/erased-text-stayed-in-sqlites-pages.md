# Erased text stayed in SQLite's pages

**Found by** a model testing the operator's tools.

**How it showed.** Messages that an import had erased were still in the bytes of `wade.sqlite`.

**Cause.** With `secure_delete = FAST` a freed page keeps its text. The import never cut free pages off. A running server does, but a page that was first used again for the end of a long row
kept the old text after that end.

**Fix.** `secure_delete` is `ON`, which costs a write for each page that is freed. The import ends by cutting off the free pages and the log.

**Test.** `what_an_import_erases_leaves_the_disk` and `a_page_that_is_used_again_keeps_nothing_of_a_long_row`.
