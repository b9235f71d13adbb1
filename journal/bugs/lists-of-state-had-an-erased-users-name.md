# Lists of state had an erased user's name

**Found by** a model testing clients.

**How it showed.** This story failed: A newcomer asks `/members?at` and `/context` about a time when an erased user was there. Neither may have her name.

**The cause.** A `Listing` knew its room and not its reader.

**The fix.** It passes each event through `Viewer::screen`.

**The test.** `no_list_of_state_gives_a_newcomer_an_erased_users_name`.
