# A witness may speak for its own edge

We never asked the server that handed us an edge for the state there, once another had denied knowing it, unless our user had
named that server in `via`. The simulator found a room in which the founder alone was old enough to know. The others had
joined later or lost their disks, and truthfully said 404. The newcomer asked them for ever, and kept a state without the
founder's branch.

Ruling 9 names the moderators' servers as witnesses beside those of `via`. So such a server is now asked too, after eight
failures, and its answer is shown to the other witnesses like any. This is not what [211](211-a-join-that-outlives-its-resident.md)
took out. That trusted any name, and names are cheap. This takes a power level that the confirmed state has granted.
