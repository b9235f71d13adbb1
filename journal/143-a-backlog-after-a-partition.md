# A backlog after a long partition

Streamed, a backlog would come from every neighbour. So more than 200 rows at once are replaced by the writer's heads,
and the reader pulls a page at a time from one peer. That passed its test, in which one server was away.

Then I cut 14 servers into six and eight for 24 s at 200 messages a second. The heal took 18 s and 35,000 requests for
single events, and some messages lost their words ([202](202-a-message-without-its-words.md)). The limit that
[104](104-the-oldest-first.md) shrugs off was the usual case: each side's own branch was longer than the 512 events that
are traced, and hid the other's.

- The trace now doubles, up to 32,768, while what the asker lacks cites something before it.
- A peer with none of our heads could begin before the fork, and give the same useless page for ever. Milestones are now
  closer together, and the asker also names the end of the last page.
- No parent is asked for while pages are coming, for a minute at most. A walk back whose first answer is full starts a
  pull at once.

| one run each, on about 4.5 cores | everything everywhere, p99 from the heal | single events asked for |
|---|---|---|
| before | 17.9 s | 35,000 |
| the deeper trace, and no walk between pages | 9.9 s | 14,000 |
| a walk starts the pull, and waits 2 s for each page | 8.1 and 13.0 s | 6,000 and 11,000 |
| it waits 4 s | 6.7 s | 5,000 |

So the backlog still does not come quite once: the walk has a few round trips before it knows that the gap is long.

One of these runs showed a client three events twice. The writer asked a cache for a held event's body, took the
answer "not admitted to the cache" for "not held", and stored the event again. It needs a thousand other events between
two copies, which only a backlog brings.
