# A scroll forwards began at our join

**Found by** a model checking who reads what.

**How it showed.** A newcomer's `/messages?dir=f` without a token gave 21 of 201 messages, and ended without an error.

**The cause.** It waited for the history of an absence, but passed over that before our first join, because that may be long.

**The fix.** The exception is gone (ruling 27). The client gets empty pages with a token until the history is fetched or lost. In a huge room that takes as
long as a scroll back to its beginning, and goes on only while the client keeps asking.

**Test.** `a_newcomers_scroll_forwards_begins_where_the_room_begins`.
