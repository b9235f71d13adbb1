# The plain way, in both directions

## Taking `/state` from a plain resident

[045](045-a-large-answer-in-two-passes.md) checked events in order of depth, in which 2,400 keys take turns. A key's table pays only if the key is used
again soon, and only 96 are kept. Checking signatures server by server and storing by depth would have meant a
third pass, and no overlap of the two. But nearly every member event cites only the room's own state and its sender's last.
So the first pass marks the users whom anybody else may cite. Their events go first, by depth, and the rest go server by server.

The first pass also gives serde_json slices of a window, where it had fed it single bytes from a reader. It is now 2% of the profile.

Through the referee, at `376c7b4`, the whole room at 2 messages a second took 67 s, 57 s of CPU and 260 MB, on a machine at a load of
150 to 180 on 32 cores. CPU time is itself inflated there, and includes answering the referee's own requests for all members (15%). **The goal of 25 s on
two cores has not been shown.** At a quarter of the size the profile was flat: signatures 23%, holding 20%, parsing 9%, looking
the listed IDs up again 9%, commits 8%. A plain resync still draws on one server, and asks for `/state` only once `/state_ids` has come (ruling 10).

## Serving plain newcomers

Sixteen whole states at once ([023](023-long-answers.md)) could take all of a small resident's uplink and both its cores. Sending fewer would leave
Synapse waiting for its first byte until it gave up. So they all go on, and share one pace with the chunks: 8 MB/s, two thirds of a small
server's link, with three bytes of JSON counted as one. That bounds the CPU too. By arithmetic, 25 plain newcomers then take
six minutes, and one alone takes 12 s even on loopback. This was not measured in a storm, and the pace is not yet a setting.
