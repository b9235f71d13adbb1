# Why a peer is unreachable, and who may know

A stopped peer, a wrong certificate and a peer that denies us gave the same status and the same metrics, and no line in the log.

## Where the error is kept

| option | |
|---|---|
| In delivery's state for each peer | It misses a failed join, whose server shares no room with us. |
| In the transport, cleared by each success | A lock and a look-up for every request. |
| **In the transport, never cleared, with its age** | A success costs nothing. The page leaves out an error that is older than the last answer. |

A 404 is left out, or each missing event would replace the error that matters. Only transactions are logged, once an hour for each peer: a stranger can have us look up a profile on any server, and could fill the log.

## The failed join

The wish was the cause in each failed join's answer. But `a_failed_lookup_says_nothing_about_the_network` forbids that for a reason: "connection refused" against "bad certificate" makes any account a port scanner.
So the cause travels beside the message, and only an admin is given it. They can read it on the status page anyway.

## Which servers lag or differ

Recording what repair and the digests happen to see would cost each round a little, and covers few servers: a room compares with a handful. So the servers are asked when a moderator wants to know, with the two requests
that repair and the cross-check already have. A plain server's state is not compared, since that is a list of all its IDs.

| debug build, busy machine, stand-ins on loopback | 24 servers | 240 servers |
|---|---|---|
| a page of 20 servers | 83 to 105 ms | 31 to 50 ms |
| all servers | 112 ms | 393 ms |
| one peer's last error | 1 to 3 ms | 2 to 8 ms |

At 5 messages a second, 50 of the 240 were "behind" by what was in flight. So each line has its seconds, and the worst come first.

## Metrics with names

The recorder keeps a label's value for ever, so a room that was once behind would stay in each scrape. Those series are written as text at the scrape, for the 30 worst.

## What failed

A line with the version at the start of `wade serve` made each refusal to start two lines long, which four tests forbid. It is a field of the line that says "ready".
