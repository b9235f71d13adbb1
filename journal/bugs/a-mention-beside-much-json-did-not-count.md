# A mention beside much JSON did not count

**Found by** a model testing everyday chat.

**How it showed.** A message with a mention and 300 small objects notified nobody.

**The cause.** Content that was large or deep as a tree counted as empty.

**The fix.** Rules read a compact tree, which needs no bound. A field that is too deep to parse is left out alone.

**The test.** `a_mention_beside_a_few_kilobytes_of_json_counts`, `a_mention_counts_beside_any_json_and_takes_little_memory`.
