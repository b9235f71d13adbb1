# Lists of state had the reasons of hidden redactions

**Found by** a model testing clients and bridges.

**How it showed.** A denied server's reason reached a sync, and a banned user read a later one in `/state`.

**The cause.** A `Listing` knew its room and not its reader.

**The fix.** It passes each event through `Viewer::screen`, as timelines do. Bridges, and invites in `/notifications`, get `redacted_because` without a reason.

**The test.** `a_denied_servers_words_reach_no_user` and `no_list_of_state_has_the_reason_of_a_redaction_that_its_reader_may_not_see`.
