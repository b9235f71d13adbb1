# An erased or ignored root hid its replies

**Found by** a model testing clients.

**How it showed.** `/relations` gave 404 for such a root, and `/threads` lacked an erased user's thread.

**The cause.** The root was sought as if it were to be shown whole.

**The fix.** It is sought by history visibility alone, and shown without content.

**The tests.** `replies_are_found_though_their_root_is_an_ignored_or_erased_users`.
