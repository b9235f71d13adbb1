# An ignored user's thread was not listed

**Found by** a model testing clients.

**How it showed.** `/threads` lacked a thread whose root's sender was ignored. The specification has that root given redacted.

**The cause.** Roots were sought like any other event.

**The fix.** The root is sought without the ignore list, and given without its content.

**The test.** `a_thread_that_an_ignored_user_began_is_listed_without_their_words`.
