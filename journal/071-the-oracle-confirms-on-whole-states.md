# The oracle resolves differences, and confirms on whole states

The oracle should be ruma's `resolve` on whole states, since that has no idea of ours in it. But a
verdict needs the state before the event, and with state changes in flight that is a merge. Skipping
equal inputs is not enough. Synthetic runs of five minutes, with 2% of events changing a membership:

| room | events a second | different merges | repeated on whole states | whole check, CPU | memory |
|---|---|---|---|---|---|
| 1,000 servers, all real | 125 | 1,941 | 34 | 122 s | 1.4 GB |
| 2,400 servers, 52 real | 300 | 7,881 | 9 | 126 s | 3.4 GB |

A whole merge takes seconds at full size, so all of them would take hours. Sampling alone does not help,
since each state is built on the ones before.

So every merge is first given to the same `resolve` cut down to its differences, which takes a few
milliseconds. Then each merge behind a server's final state, and a seeded sample of the others up to
8 million state entries, is repeated on whole states with inclusive auth chains. Any disagreement ends
the check without a verdict. In the small scenarios the sample is everything, and the report says how
many it was. A test does the same over random forks with bans and power changes, in versions 10 to 12.

The server also feeds `resolve` only differences, from the same notes, so the two could share a
mistake. They share no code, and the whole merges are there for that case.

I expected many merges to come down to the same conflict, and cached on it. The times were 128 s and
124 s with the cache, against 122 s and 126 s without, so it is gone. My first synthetic runs were also
far slower, at 18,513 merges for the smaller room and unfinished after ten minutes for the larger. The
fault was theirs: each event cited its sender's last one, however old, and so merged an old state. A
server that really did that would be slow to check.

Two limits. The state at the heads of a generated room is the generator's word. And where ruma refuses
a power-level change that Synapse allows (ruling 2), the oracle accepts it, but cannot reach into
`resolve` to do the same there: if such an event is ever in conflict, it gives no verdict.
