# A server that is slow must not ask for more

An event that overtakes its parent is held for 200 ms, and then we ask for the gap. A server that
does not answer within 300 ms is joined by another. Both figures came from a model of the network,
and we forgot that the slow party can be us.

In the first run on two busy cores, at 300 messages a second, the resync slowed the room's writer.
Each origin has one transaction in flight, so parents queued at their senders, looked lost, and
were asked for: 14,501 `/get_missing_events` for 76,482 messages, none of which had been lost. The
answers took more of the CPU, and the p99 lag was 31 s.

Now the hold grows by three times the writer's recent delay, and the hedge is at least twice the
recent time for an answer. The next such run, with the smaller batches of 045 too, asked 61 times
for 67,216 messages.

The same mistake had a second form. After a join that took 134 s, because the resident would not
omit members, 40,000 messages were waiting at 2,400 origins. Thousands of them lacked a parent, and
each asked for up to 100 events of what was really one gap: 5,693 requests, 1.35 GB of memory, and
half the messages still not shown when the run ended. Merging the requests would need to know which
gaps overlap. Single events cannot overlap, and in a wide graph there are always many to ask for at
once. So only two requests for gaps are in flight, and the rest go by `/event`. The threads that
check transactions were bounded at the same time. With a backlog of 23,000 that made 213 requests
for gaps and 13,582 for events, in 856 MB, and every message was shown.

Pauses are a quarter of how long the search has lasted, not a doubling for each attempt. Attempts
differ too much to count: a refused connection takes a millisecond and a silent server 15 s.
