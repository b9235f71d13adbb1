# A sync is the difference between two marks

A client's state must end up as the server's, and three things here change the state without a
timeline event to say so: resolution, a soft-failed head (ruling 3), and the correction that ends
partial state. A sync built from "the state events since the token" needs a special case for each.

So each commit records a mark for its room, the end of the log and the root of the state, and a
token is only a stream position. An entry is the log between two marks and the diff of their tries.
All three cases are then one case, and an answer depends on nothing but the token, so lost answers
and restarts need no care.

Two races had to be closed, both found by reading and not by a failure.

- **Memberships keep no past.** A record can be ahead of the position read just before it. It was
  read together with every earlier commit, so the sync moves its position up to the record's.
- **A new room is on disk before it can be looked up.** Skipping it would move the token past its
  start for good, so the sync waits for it.

No event may be shown twice, and we did not want a record per device of what was shown. None is
needed: a room that a user left was shown up to their leave or ban, so the timeline of a room that
they enter stops, limited, at the last such event before the token.

The one thing kept per device, in memory, is which senders' member events it has. That is trusted
only when the device returns with the very token it was last given. Otherwise it is dropped, which
costs bytes and nothing else.
