# A busy room among senders whose keys stall

## The problem

In [`storm-among-the-slow`](where-the-time-goes.md#the-storm-among-the-slow) a tenth of the live peers go on sending, and answer late or never. So does the notary. Their events cannot be verified (ruling 32),
and at ten parents each, over half of all other events cite one. The median newcomer conversed after 37 s.

`senders-that-stall` shows it on six cores: the same 2,400 servers, rate and faults, with an eighth of the state, two founders and two newcomers. `storm-among-the-slow-short` does not, since its founders have every key and its graph is narrow.

I expected a quadratic walk at the top of the profile. The profile was flat. The logs showed that **the graph stood still**: in 70 s a founder got past 706 events with a keyless parent, of some 7,000. Messages were shown early all the while, which hid it.
What follows is each reason for that, in the order in which the logs gave them up.

## What held the graph up

| | now |
|---|---|
| Each keyless event waited 5 s for its key, and kept its place among the 256 requests meanwhile. Other servers were asked for it too, and waited as long. Thirty such events a second need more places than there are. | A message holds up its children for 1 s, and not at all if a search for that server's key has just failed. |
| Each was then sought for ever, from one member after another, and after a minute the state before its child was asked for. | While we have no key at all of a server, no other copy can verify. So its events' searches share the turns of one, and all ask again when one has verified. |
| Each keyless change of state waited 20 s, and one came every 6 s. | The 20 s count from the server's first failure. A user's own membership got 4 s, until [a run with that gave wrong states](the-large-runs-of-0.2.md#among-the-slow). |
| A keyless ban waited 15 s more for its stalled author to deny it. | It waits 2 s for an author that gives no key either. A later denial still counts. |
| A room that was behind put off its searches, since what it lacked would be further down the backlog. A keyless event is in no backlog. | For 10 s after a parent has proved keyless, no search is put off for over a second. |
| A newcomer passed through keyless parents from before its join. Those led to more of their kind, and each event that it met on the way needed a told state: 42 whole lists from a plain witness. | A message from before our join is verified as history is, for which a witness's key will do. |

## What a moving graph would then have cost

| | now |
|---|---|
| With a tenth of the events keyless and ten parents each, a keyless event has one keyless parent on average. So the way back through them does not end, and each bridge listed up to 1,024 ancestors. | It ends at one that is also a parent of an event with a state which the walk has met. That event has taken in all that lies behind it. |
| Each event of a backlog made that walk, and waited for everything on it. | While one of its own parents is awaited, an event walks only through what is sought on its behalf. So each keyless event has one scout. |
| The lists of bridges, of passed events and of missing parents were saved whole at each commit. They would reach about 3 MB. | What is added is saved in pieces of 128. The old fields keep their layout. |
| A place among the 512 sought holes went only to a hole of the same child's server. Any other got one in four minutes. | It goes to any that has room. |

The last may be why one client still lacked messages three minutes after the storm. That is a guess: none of the small runs lost anything, on either build.

## The first screen

- A resident that lacked any parent of the screen's events offered none. But an ID fixes its event's parents, and so its depth. The screen is now offered if all that it lacks is too shallow to belong there.
- The feed gave a stalled sender's member event to backfill as a part of the page. There it counted as a change of state, and waited 5 to 7 s for its owner. It is now stored as an auth event is, and that begins a second sooner.
- A search for history no longer waits for owners that have lately been late. The crawling ones made that 1 to 2 s.

The state beside our join now takes a witness's key for a user's own membership too, as a witness's word on that state did. I guessed that this was what kept one newcomer partial for 41 s after it had stored the state, and did not confirm it.

## The newcomers that were heard after minutes

The lab had drawn a stalled peer to hear them, which takes no transaction until the fault ends. In a small run the first newcomer was heard after 64.3 and 64.4 s on two builds, which is when its stall ended. The checker excuses that, and the table of joins still prints it.
At full size the stall ends 97 to 147 s after the joins, and one drawn peer in twenty stalls.

## Other options

None was built.

| | |
|---|---|
| Store a keyless message as a hidden event with a state | It needs no bridges, and would work under partial state. But every route that serves, counts or skips a held event would have to know that this one is unverified. |
| Remember the resolved state behind each keyless event | That is the true state, where a bridge resolves all at once. But each re-authorization would need a memory of its own. |
| Let the graph stand, and only make waiting cheap | Memory grows for as long as the stall lasts, and every offer is as old as the stall. |
| Offer a screen whatever it lacks | In a quarter to a half of the offers, by estimate, it would skip a message. |

## Measurements

Each figure is one run on six cores of a machine at a load of 80 to 260, so they show what stands still, and not small gains. The changes were built in three batches, and none was timed alone.
The first has the shorter waits, the shared turns, the end of the walk, the pieces and the offer. The second has history's keys, the searches that are not put off, and the feed. The third, with the scouts and the 4 s, has not been timed.

| one newcomer at 25 s, seed 1 | `d8dbd7d2` | the first batch | and the second |
|---|---|---|---|
| first screen | 6.2 s | 7.3, 1.8 s | 1.8 s |
| full state | 61.5 s | 13.7, 8.7 s | 15.0 s |
| how far a founder's graph is behind | it stands nearly still | 1 to 7 s | 1 to 6 s |
| the newcomer's | it is partial | 45 s, and stands nearly still | 28 s, and moves |
| lists of the state that it asks for | | 91, 42 | 15 |

The first column had three founders and the others two, and the stalls lasted 55 or 70 s. On seed 2 `d8dbd7d2` had its screen after 2.5 s and full state after 9.4 s, though its graphs stood still too.

| `senders-that-stall`, both newcomers | `d8dbd7d2`, seed 11 | two batches, seed 11 | seed 12 |
|---|---|---|---|
| first screen | **6.8**, 2.5 s | 2.0, **3.5** s | 2.7, 2.4 s |
| heard | by a stalled peer, 1.4 s | by a stalled peer, 3.0 s | **4.0**, 2.5 s |
| full state | 21.8, 27.7 s | 13.7, 17.4 s | 13.7, 27.2 s |
| the worse one's memory | 442 MiB | 356 MiB | 377 MiB |
| CPU of both, and of the resident | 193 s, 83 s | 148 s, 73 s | 128 s, 80 s |
| settled after | 97 s | 48 s | 52 s |

A figure in bold broke `join`. The other promises were kept.

At full size, with AVX-512, the first batch had its median screen after 4.8 s and full state after 78 s, in 559 MiB. The last twenty screens took a minute or more, and three never came.
Both residents had stopped for over 20 s behind one keyless change, and then put off their searches while they pulled. The second and third batches are meant for that, and [their runs](the-large-runs-of-0.2.md#among-the-slow) have the outcome.

## What failed

**No walk at all while a parent is awaited.** It was linear, but an event that only keyless ones cite was then found only when the graph had come to it, one after another. A newcomer stayed 28 s behind. Hence the scouts.

## What is left

- Under partial state every parent is still awaited, so a newcomer keeps 300 events in memory for each second of its resync.
- A server that has gone on without a keyless join has another state than a witness with the key. A newcomer that it tells is corrected, and the dispute asks for whole lists.
- A resident offers no screen if a keyless message belongs on it. It could choose the join's parents so as to avoid that.
- Each key that comes after a change was passed has all later events authorized again.
- A keyless event is still fetched two or three times.
