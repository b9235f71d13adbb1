# The large runs of 0.2

## The questions

Each was written down before its run, with its seed, but for the last, which was written as its run began.

| | why one machine cannot answer it | machines of 8 cores |
|---|---|---|
| Which step makes a storm's first messages late at `d8dbd7d2`? `storm`, seed 99101, with the delegates' debug log. | Six cores carry a clump of newcomers or the delegates, and not both. The earlier runs did not log each step. | 20 |
| Does `peak-1000` keep the promises, and is a message visible everywhere in 2 s at p99, now that a gossip link reads on while it fetches a key? Seed 99402. | `light-1000` predicts the cost of a delivery, and not seven hops, the witnesses' load or the survey of keys. | 30 |
| Does `storm-among-the-slow` converse in time once a keyless parent is passed after a second? Seed 99103, as before. | One newcomer on six cores does not load a resident as fifty do. | 20 |
| Does it once the residents no longer lag behind a pull? The same seed and machines. | The lag showed only at full size. | 20 |
| On moving day, does the resident break the 3 s, or the newcomers' traffic among themselves? `moving-day-200`, seed 99403. | Ten cold joins a second cost 10 to 30 cores, besides what the joined servers use. | 10 |
| Does sharing a first message out before the writer has it mend the last clump of `storm`? Seed 99101, on the same machines as before. | As for the first. | 20 |
| Does `chaos` keep every promise? Seeds 99404 and 99405. | It has the load of `peak-300`, which fills 32 cores, and adds 30 joins and 200 faults. | 5 each |
| With all of the above, do storms converse in 3 s? `storm` on seeds 99101 and 99406, `storm-named` on 99407, `storm-resident-dies` on 99408, and `storm-among-the-slow` on 99103. `d8dbd7d2` plays 99101 again on the same machines. | As for the first. | 20, twice over |
| Is `partial` kept among the slow once a keyless own membership gets 20 s again? Seed 99103. | The wrong states showed only at full size. | 20 |

All machines had AVX-512, and no build had link-time optimization. *Stolen* is the share of a machine's time that its host took during a run. It decides the tail of every storm below, so compare medians, and only within a pair.

## Storms

| build, seed | stolen, at worst | heard: median; worst | late | first screen: median; worst | full state: median; worst | the other four promises |
|---|---|---|---|---|---|---|
| `d8dbd7d2`, 99101 | 14% | 2.1; 3.4 s | 4 | 1.3; 2.3 s | 26; 57 s | kept |
| [a draft of sharing out early](being-heard.md), the same seed and machines | 31% | 1.9; 5.4 s | 11 | 1.1; 5.3 s | 23; 79 s | kept |
| `b41fe913`, 99101, other machines | 61%, on a resident's | 2.4; 21 s | 16 | 1.7; 57 s, and one never | 28 s; three not in 180 s | stopped |
| `d8dbd7d2`, the same seed and machines | 54%, on the same | 2.3; 7.9 s | 16 | 1.5; 4.7 s | 31; 178 s | we stopped it before its audit |
| `b41fe913`, 99406, after the two worst machines were replaced | 52% | 2.0; 13 s | 8 | 1.2; 17 s | 29 s; two not in 180 s | stopped |
| `b41fe913`, `storm-resident-dies`, 99408 | 48% | 2.6; 8.8 s | 19 | 1.2; 8.4 s | 31; 182 s | `saved` and `converge` broken for one client |
| `b41fe913`, `storm-named`, 99407 | 22% | 6.2; 29 s | 44 | 1.6; 5.9 s | 47; 83 s | kept |

**No storm kept `join`, and these runs show no gain from the changes to being heard.** The one pair on the same machines has equal medians, and a worse tail for the new build, which also lost more to its host.
The five newcomers that lacked full state shared two starved machines. The two whose logs we read were checking three or four chunks a second, and had not stopped.

Where a resident died, deliveries were still outstanding after three minutes. One founder's client then lacked 9,438 messages and some changes of membership, all of which its server held by the audit.
That founder was on the machine that lost 48%, so it was probably behind. That is not shown, and it is the third storm to end so.

With discovery the median is three times as late. That is its first run at full size, and is not traced. The joins return only 0.5 s later, so the time goes between the message's ID and the peers.

## Among the slow

All are seed 99103. The two batches shared one set of machines, and the last two runs another. Five drawn hearers stall, which the checker excuses, so the worst times to be heard say nothing.

| build | heard, median | first screen: median; worst | full state: median; worst | memory: median; worst | the other four promises |
|---|---|---|---|---|---|
| `5bba6475`, [earlier](where-the-time-goes.md#both-storms-at-5bba6475), without AVX-512 | 7.3 s | 37; 73 s | 104; 173 s | 575; 866 MiB | `saved` and `converge` broken |
| [the first batch](senders-that-stall.md#measurements) | 4.5 s | 4.8; 285 s, and three never | 78; 140 s | 559; 736 MiB | we stopped it in its audit |
| and the second | 5.1 s | 3.0; 148 s, and one never | 77; 152 s | 524; 620 MiB | kept |
| `b41fe913`, which waits 4 s for the key of an own membership | 3.5 s | 3.0; 8.4 s | 123; 180 s | 562; 625 MiB | **`partial`**, `saved` and `converge` broken |
| `a03f26a4`, which waits 20 s again | 2.9 s | 1.8; 5.5 s | 79; 233 s | 557; 778 MiB | no verdict: we stopped its audit after seven minutes |

**`b41fe913` gave wrong states without a flag.** Twenty-five newcomers answered with one join that a later event had replaced, between 149 and 292 s into the run. That run's history is gone, and the logs do not name the event.
By reading, a resident passed a stalled server's keyless leave or change of name, which raises no flag, and told that state to its newcomers. Witnesses corrected a told state 481 times, and 553 disputes lapsed. With the second batch neither happened.
So the 4 s were taken out. **That was probably the wrong guess:** with 20 s there were again 436 corrections and 543 lapses, and a stall can outlast either wait. So take the defect to be open. The earlier build never showed it, probably because its graph stood still.
The cure seems to be that a state which has passed a living server's change stays flagged, also where it is told. It is not built.

Two newcomers of that run were still taking events in during their audit, which accounts for `saved`. One client's syncs did not add up to its server's state, and that is not traced.

## A thousand servers

`peak-1000` at `d8dbd7d2` kept four promises. It broke `join` once, by a first reading after 3.02 s.

| | `c188f5d9` | `d8dbd7d2` | must |
|---|---|---|---|
| visible everywhere: median; p99 | 1.8; 49 s | 1.1; 15 s | p99 of 2 s |
| CPU for a delivery | 729 µs | 626 µs | 400 µs |
| bytes that the median founder sent for each | 4.4 kB | 1.2 kB | 1.5 kB |
| the median founder's memory; private | 180 MiB | 164; 97 MiB | 80 MiB private |
| full state: median; worst | 16; 43 s | 9; 27 s | |

At that cost `riverbend` needs 450 cores for its deliveries alone, and the lab cannot start it with warm keys. It was not run.

## Chaos

Five machines were too few: they were 76 to 91% busy, so its late joins say little. Both runs are of `d8dbd7d2`.

- **Seed 99405** kept `partial`, `converge` and `order`, and broke `join` and **`saved`**: one founder held 1,047 honest messages that its scroll did not show.
  It was fetching its history in the background just then, with a request for a state at each branch, and the audit ends a scroll at the first page that has nothing new. So it was probably a wait. That is not shown.
- **Seed 99404** has no verdict. Five deliveries were outstanding after five minutes, and we stopped its audit after ten more. Servers were asking for ten states a second while they scrolled.

That is [the slow scroll after an earlier stay](bugs/a-long-history-hid-a-setting-that-lost.md#an-invite-before-a-raid). It keeps `raid` from a verdict too, so it is the first thing to mend for the lab's sake.

## On one quiet machine

`9ad26035` and `d8dbd7d2` ran by turns on 32 cores without AVX-512, with seeds 99411 to 99413. Three scenarios ran side by side on cores of their own. The host was busy during the old build's second and third runs.

| | `9ad26035` | `d8dbd7d2` |
|---|---|---|
| `deep-fork`: the latest live message | 6.0, 20.0, 6.4 s | 1.7, 1.8, **8.1** s |
| the right state everywhere | 5.9, 19.5, 6.2 s | 6.5, 8.7, 6.3 s |
| `late-surprise`: time to speak, at worst | 4.2, 4.2, 6.8 s | 2.3, **3.5**, 3.0 s |
| full state, with 90 s of refusals | 165, 269, 189 s | 138, 148, 147 s |
| peak memory | 438, 463, 454 MiB | 376, 383, 378 MiB |
| runs that kept every promise | none | two |
| `raid` | no verdict: each audit was stopped after 275 s | the same |

The third `deep-fork`'s 8.1 s is not traced.

`long-history` was started on a busy machine, imported 19 million of its 60 million messages in 46 minutes, and was stopped.
