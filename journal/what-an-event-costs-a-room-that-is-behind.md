# What an event costs a room that is behind, and where the memory goes

## The problem

A review said that each commit scans all pending events, that a waiting event is saved twice and looked at three times, and that two resolutions can take 500 MiB. None of that had been measured.

## What grows with the backlog

One newcomer joined the full-size room while a tenth of the peers stalled. These are shares of its CPU over the 40 s in which it was partial and behind, at `3f5e842b`.

| | % | now |
|---|---|---|
| Keeping the list of tips, of which half was counting each server's share with a slow hash | 4.6 | A fast hash, and no growing table. It is still linear in the list's 512. |
| Each turn checked what each witness had shown | 3.7 | Left. It is bounded by the witnesses. |
| Each turn parsed the power levels, for the open gaps. So did each search for a key, eight times. | 1.9, and 5 after full state | The moderators are listed once for each version of the levels. |
| Each turn looked up the message after each open gap, and copied the lists of gaps | about 2 | It is looked up once. |
| Copying the IDs of an event's children, in order to read one field | 0.8, and 2.2 after full state | No copy. |
| Saving the pending events | under 0.4 | Left. |
| Building the status twice, with its scan of the waiting changes | under 0.25 | Left. |
| Scanning the unshown messages for each that is due | under 0.25 | They are indexed by depth. |

So the review's scans were not the cost. What mattered was fixed work in each turn, of which a room that fetches much has many. An event among stalling peers still costs three to four times what it does otherwise,
and the rest is flat: single fetches of events without a key, looks at waiting events, and thread switches.

## What it gained

`ce08407d` and the new build ran by turns on a quiet machine, three times each. The new one also has [the priorities](users-go-first.md), and no change was timed by itself. The host held up the first of the old runs.

| | before | after |
|---|---|---|
| A lone newcomer: CPU for each event after full state, µs | 1,065, 985, 2,433 | 1,038, 988, 1,108 |
| its CPU in 57 s | 54.5, 41.7, 56.7 | 41.5, 40.8, 45.3 |
| On one core: the slowest tenth of messages are shown after, s | 16.3, 0.73, 0.61 | 0.50, 0.49, 0.55 |
| its full state, listed, s | 58, 35, 30 | 31, 29, 33 |
| Among stalling peers: CPU in 53 s, in the runs that had full state by then | 87, 77, 82 | 78, 75 |
| in the others | 70, 67, 67 | 70 |

**A live event costs what it did.** One lone newcomer in six spent some 15 s more after full state, on either build, which is not traced.

## The limit, and what failed

An event needs two signatures checked, a TLS record each way and a share of a commit, which is about 0.1 ms. It takes 1.0. Of a lone newcomer's CPU until full state, the state is about 43%, live events 25 to 30%, and keys with their handshakes 16%.
Across all of those, the allocator is 9 to 11%, switching threads 5%, and copying 3%.

Two more ideas are in `df90768f`, and were taken out again.

| | |
|---|---|
| Each thread reuses the last sixteen blocks that it has freed of each size. | The allocator's share fell from 9 to 6%. A resident's CPU for each event fell by about 5%, a newcomer's by nothing that showed, and the newcomer took 8 to 25 MiB more. That is not worth an allocator of our own. |
| Peers' jobs wait until 20 ms after the last turn. | Among stalling peers no gain showed: 81, 58 and 75 s of CPU, against 78, 75 and 70. |

## The memory

| | the worst server, MiB | |
|---|---|---|
| `deep-fork-short` | 250 | |
| `late-surprise` | 449 | |
| one newcomer among stalling peers | 535 | |
| a storm among the slow, with the window | 672 | 574 at the median |

The first three are of `3f5e842b`, and include about 100 MiB or more of the program's own pages, since the build had no link-time optimization. The allocator's sampler found 354 MiB in use on a newcomer of that storm:

| | about, MiB |
|---|---|
| events that wait, many of them fetched, and the lists of what they wait for | 125 |
| lists of a state's IDs, and comparing them | 55 |
| connections and TLS sessions | 55 |
| cached events and state nodes, and the writer's caches | 55 |

**No resolution showed in those samples,** so resolutions do not reserve their memory: that would have bounded nothing that these runs use. Two of the whole state at once can still take 500 MiB.
The shrinking quotas stay, since the window binds only while a room is short, and does not count what is fetched. They begin at half of the budget, which on a server of 1 GiB is too late for 512 MiB.
To begin at a quarter is the next thing to try. It needs a storm among the slow, since less room for fetched events may hold up the timeline.
