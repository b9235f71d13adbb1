# Repair hands over the oldest events first

Pushing fails when the origin dies, cannot reach a server, or does not know of it. If the room then
falls silent, nothing ever cites what was missed. So servers compare heads.

The obvious repair is to fetch a missing head and let the room want its parents. That walks backwards:
nothing can be placed until the whole gap is in memory, and the room stops at 200,000 pending events.
Synapse does not even try, and skips all but ten.

Instead the server that is ahead works out what the other lacks, and gives the oldest of it. Doing that
exactly means walking back from both sets of heads until they meet, which costs as much as the gap for
every page, and as much as the history for a liar. But the log is in topological order. We trace 512 of
the asker's ancestors, latest first. From the lowest row reached, every row that was not traced is
missed. A page costs the same however far behind the asker is, and the server remembers nothing.

My first idea was to start at the newest event that the asker has. That fails for a server which spoke
while it was cut off: its message is at the end of our log, and the gap lies before it. Tracing passes
through such a message to its parent. A branch longer than 512 still hides the gap, and then the walk
backwards does the work (no longer: see [143](143-a-backlog-after-a-partition.md)). For an asker none of whose heads we have, it also names events at doubling
distances from the end of its log.

Measured once each in release builds on a loaded machine, for a server that was away for 100,000
messages whose sender had died:

| | time | peak memory |
|---|---|---|
| a Wade server, pulling | 26 s | 85 MiB |
| a server with its extensions off, pushed to | 39 s | 70 MiB |
| a Wade server that is first pushed a new event, and so also walks backwards | 14 s | 168 MiB |
| the same with its extensions off | 19 s | 175 MiB |

The times mostly show the load. The last two rows show the cost of walking backwards, which nothing
stops while a pull is under way. It also used to fill the sender's allowance of pending events, after
which its pushes from the other end of the gap were refused, though they were what everything waited
for. A transaction that follows on from what is placed is now always taken.

Rounds come 3 s after news, and then after half the silence so far, up to five minutes. Each is one
request to one peer, whatever the room's size. Both sides learn from it, so an event that reached one
server spreads like a rumour. A claimed head that we lack is given a second to arrive by itself first.
