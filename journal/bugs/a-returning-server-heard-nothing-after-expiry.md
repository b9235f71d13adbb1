# A returning server heard nothing after expiry

**How it showed.** A server came back, and was pushed 1,100 messages that followed one which had expired everywhere. It showed none of
them, nor any later one.

**The cause.** Their sender had meanwhile let their states expire too. Each denial moved the search on by one child and took a minute, and
nothing was shown early from a single server.

**The fix.** Messages are shown early as soon as the state that they wait for has been denied. After two generations of denials we also ask
about the newest descendant.

**The test.** `when_the_states_of_a_backlog_have_expired_it_is_shown_and_its_newest_event_is_asked_about`.

**The cost.** The messages in between stay pending for as long as no peer knows a state for them.
