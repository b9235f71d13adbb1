# Many key queries at once exhausted memory

**How it showed.** Forty queries each held a hostile server's large answer while they waited for a silent one. And a server that hung kept
another's large answer out.

**Cause.** Each query had an allowance of its own, whose spare part was a lock that was held during a request.

**Fix.** Answers wait on leases, of one query and of all together, and the server that has sent the most loses its largest. Large results
are read one after another.

**Test.** `many_queries_at_once_take_little_memory`, `a_server_that_hangs_keeps_back_no_large_answer_of_another`.

**Cost.** While over 48 MiB of answers wait, or 24 MiB for one query, some server is listed as a failure. Sixty hostile answers of 450 KB
put out an honest one of 800 KB, which came at the second try.
