# A bridge missed or repeated what was shown ahead of a gap

**Found by** a review.

**How it showed.** A bridge gets a message that clients were [shown ahead](../the-present-first.md) only at its verdict, so that it has the gap first. If our users left and came back before that, it never got the message.
If the verdict was given up and came after all, it got the message twice.

**The cause.** A rejoin forgot the messages without verdicts, and did not release them. And the feed knew only of the releases in the stretch that it was reading.

**The fix.** A rejoin releases them. At a verdict the feed looks at all of the room's releases.

**The tests.** Those in `repairing/present/bridges.rs`.

**The cost.** A rejoin reads the rows that were shown ahead. A page of the feed that has such a verdict makes one more query.

**What is left.** The gap itself is then history from an absence, which no bridge is sent.
