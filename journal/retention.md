# Expiry makes a server a later joiner

## The problem

At the peak a database grows by 7.8 GB a day, and nothing could be removed. But nearly everything rested on that. A replayed event was known because
it was stored, a missing parent was fetched until one was found, and an event's record named its parents by their numbers here. A server that just
deleted old messages would fetch them all again at the next citation of one, show them again, and take them for heads.

## Options

Only the last was built. The bytes are those [measured for the store](the-store.md), for each message.

| | left of 282 bytes | |
|---|---|---|
| Remove the content | about 230 | No rule changes, and no budget can be met. |
| Leave a tombstone: the hash, its index entry and the verdict | 65 | Exact, with no new rule. But that is 1.7 GB a day for ever, and each verdict keeps its state's nodes. |
| Leave the room and join it again | 0 | It costs a resync, and the users notice. |
| **Move the join boundary forward** | 0 | A newcomer already has the state without the history, and every rule for living so was built and tested. |

## The choice

The *horizon* is a row of the log. Before it, state events become outliers and messages go, which is what a server has that joined there. The join
boundary moves up to the heads at that row, so walking back stops there, peers are told not to send what is older, and such an event is never a head.
If two servers have both expired the point where a partition began, the one with the shallower branch still counts both and merges them: each
boundary is below its own server's heads, so they cannot both leave the other's out.

- **An event goes only if its own depth and time would give it away** should it come again. The rest lose their content and wait. A message that looks that old
  and follows nothing that we keep is dropped on arrival. A state event never is, since those are all still here.
- **Two rows, not one.** Re-authorization can begin only at a checkpoint, so events leave the graph only up to the last checkpoint. From there to the horizon they lose their content.
- **Ages are by our own clock.** With senders' timestamps, one could hold expiry up for ever or hasten it. A row every few minutes ties the time to a stream position, and a room's mark does the rest.
- **The budget takes from the cache, and then from rooms that hold more than an equal share.** Oldest first over all rooms is simpler, but lets one public room erase everybody's direct messages.
  Uploads have [a part of their own](bugs/uploads-cost-the-rooms-their-history.md), and nothing outside the rooms makes a message expire.
- **What must stay keeps its row:** heads, what is owed to a peer, a redaction of power levels. So the log before the horizon is the list of what to look at again, and a sweep saves no progress.
- **A parent is named by its number only within 1,024.** A sweep then knows where the children of what it removes may be, and rewrites those to name the hash.
- **States are marked and swept.** Reference counts would cost every change of state a write for each child of each new node. A child's number is below its
  parent's, so one pass down the table does it. Nodes newer than the horizon count as used, which covers the states that are only in memory.
- **An erased event counts as intact,** or the first peer with the original would restore it.

SQLite's file shrinks by incremental vacuum. PostgreSQL's files do not shrink, so steering by their size would expire everything. Its live bytes are estimated from a sample of pages.

In the scenario `budget`, at 600 messages a second with 256 MiB allowed, two servers each freed 12 or 13 MiB every 100 s, and were back at 207 MiB each time.
The run had 1.09 million events, which is an hour at the peak. Every promise held, and neither folder was ever seen over its budget.
On PostgreSQL, with 48 MiB allowed and 500-byte messages, the files reached 65 MiB after 48,000 messages and were the same size after 180,000.

## What failed

- The random test (`expiry_at_any_moment_leaves_every_verdict_and_state_right`) showed a message twice in 5 of 300 seeds. An expired parent had been fetched
  again for a late child, and so had a new row, and its other, expired child then seemed to follow something recent. A parent now counts only if it came in order.
- With incremental vacuum SQLite reads a page beyond the end of the file, and our checksums took that for damage.

## Whether it still stands

Yes, with these limits. State events stay, about 50 MB a day at the peak. Our own users' messages stay for as long as any server that is owed them is dead, which in a large room
is for ever; giving up on such a server would be a change to the promise `saved`. A message that is dated ahead keeps its place, without its content, until that date.
The simulator does not run with retention, so expiry under crashes and partitions is tested only in the engine and end to end.
