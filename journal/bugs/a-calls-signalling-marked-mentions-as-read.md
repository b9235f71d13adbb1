# A call's signalling marked mentions as read

**Found by** a model testing clients.

**How it showed.** The memberships, keys and candidates that an app sends during a call cleared the room's unread mentions.

**The cause.** Every type but redactions and beacons counted as a sign that its sender had read the room.

**The fix.** Only types that people send by hand count. An encrypted event does not if it is sticky.

**The test.** `a_calls_own_signalling_marks_no_mention_as_read`.

**What remains.** Other encrypted signalling cannot be told from a message, and still counts.
