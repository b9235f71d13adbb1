# A context showed the hidden past

**Found by** a model testing clients and bridges.

**How it showed.** A sticky event's context had a topic from before the invite.

**The cause.** Its state passed no test of the reader.

**The fix.** A past state is given only to a user who may see it.

**The test.** `a_sticky_events_context_shows_no_hidden_past`.
