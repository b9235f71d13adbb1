# A large answer is read twice, from a file

`/state` for the Riverbend room is over 300 MB, in no useful order, and a small server has 1 GiB.
A resident that ignores `omit_members` sends the same in answer to `send_join`.

An event can be stored only after its auth events, and checked only with its server's key. Taking
events as they stream in would mean holding back most of them, and finding the 2,400 keys one at a
time. Asking for each event by ID would be 400,000 requests. We built neither.

So the answer goes to a nameless file in the data folder. A first pass keeps 40 bytes for each
event and the set of keys, and believes nothing it reads: a false depth only makes an event wait.
All the keys are then sought at once, and a second pass verifies in order of depth on all cores
but one. Every answer to `send_join` takes this path, however small, so the rare case is not a
separate and less tested one. On loopback a partial join of that room returns in 0.06 to 0.27 s.

The room's writer stores the events, and live events wait while it does. We first gave it 1,000 at
a time. That forgot that a stranger's message waits for one such turn for each link of its auth
chain. Batches of 256, together with the first change in 046, took the live lag at 300 messages a
second from a median of 0.79 s and a p99 of 5.0 s to 0.43 s and 3.2 s. Both runs were pinned to two
cores of a machine that was badly overloaded, the second more so; read them as a direction.

After a crash the file is gone and the answer is fetched again. Events already held are parsed but
neither verified nor stored. Keeping the file would save the download, and cost a format to
maintain and to clean up after; chunks named by their events will do that better.

Not solved: an event of the state whose key nobody has keeps the room partial (ruling 4), and more
than 500 of them cost a whole download at each attempt, two minutes apart at the slowest.
