# A knock was shown after its end

**How it showed.** A user knocked, was invited, and rejected that before our graph had the invite. Her client was shown the leave. When she joined later, her timeline had the knock.

**The cause.** A leave that had been shown from outside the graph was only left out of a later timeline. One that the graph had at the time cuts the timeline there.

**The fix.** For a client that does not follow the room, the timeline begins after the member events that such a leave has ended.

**The test.** `a_knock_is_in_no_timeline_once_its_end_has_been_shown`.

**The cost.** What was said before those comes by scrolling back.
