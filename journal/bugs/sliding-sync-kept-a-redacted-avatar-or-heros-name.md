# Sliding sync kept a redacted avatar or hero's name

**Found by** a model checking a record of clients' requests.

**How it showed.** The room list went on showing both until the state next changed.

**The cause.** They go with the summary, which was sent again only if the room's name or alias was redacted, and only by a new row.

**The fix.** Any change of content in the state sends the summary. For sliding sync that alone is news, whatever timeline and state it asks for.

**Tests.** `sliding_sync_takes_back_a_redacted_avatar_or_heros_name`.
