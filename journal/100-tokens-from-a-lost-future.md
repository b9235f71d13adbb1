# A token from a lost future is refused for ever

## The problem

A token was a stream position. After an old disk the server counts the same positions again, for
other commits. The lab's `every-fault` showed what follows: a client's token was refused as too
high, was accepted once the new stream had grown as long, and the client silently missed the events
in between and ended with the wrong state.

## Knowing such a token

Nothing on the disk says that it is old, so the token has to. Each run of the process draws a random
number and records it, with its first position, in its first commit. A token carries the number of
the run that gave its position. After a restore that position belongs to another run, whenever the
token is shown and however long the new stream grows. Tokens from before the copy, and from before an
ordinary crash, match and go on. Pagination tokens carry the same pair, since places in the log are
given out again too. It costs one row for each start, and no read.

A counter of runs would not do: the restored server would count to the same number.

## What to send its holder

- **Treat it as the last shared position.** Everything that we then fetch back from peers is shown
  a second time.
- **Send each room as `limited`, with its whole state.** That is the tempting one, since every
  client would carry on. But a lost event may come back from a peer at any later time, and we cannot
  know whether this client has seen it. And a sync cannot take back what we no longer know of: a
  topic that never left the server, or a whole room, would stay in the client for good.
- **Log the device out.** Every client starts afresh, and throws away its encryption keys.
- **Refuse it,** with the `M_UNKNOWN_POS` that sliding sync has for this case. Chosen: it is the only
  answer that is never wrong and destroys nothing. The price is that a client which retries its
  token for ever needs its user to clear the cache.

A snapshot of a running machine's *memory* brings the same run back, and is not noticed.
