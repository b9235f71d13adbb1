# The bugs that were known at 9ad26035, and which of them stay

**The problem.** Reviews of the release gave two closed lists of losses, leaks and wrong answers: some twenty-five of states, keys, gaps and load, and some sixty of clients, restores, Synapse and spaces.
A row may stay only if no fix is possible, or if every cure breaks a weightier promise. Lack of time is no such reason, so the rows that are merely unfinished are apart. All outcomes here are model-labelled.

The decisions have their own files: [derived states](derived-states.md), [disputes](disputed-states.md), [second-hand keys](second-hand-keys.md), [the join's parents](the-joins-parents-first.md),
[the order of a timeline](the-order-of-a-timeline.md), [asking about invites](asking-about-invites.md), [a restore without its ledger](a-restore-without-its-ledger.md) and [backlogs under retention](backlogs-under-retention.md).

## Rows that stay

A reader who wrote none of the code checked each reason. Three did not hold as first written, and what could be cured of them is now among the unfinished rows. All are among [the limits](../docs/design.md#the-limits), and those that had an expected failure now have a test of the outcome.
The last six came later, and only the hand-over has had such a reader. The last three are among the known issues instead.

| outcome | why no rule can do better |
|---|---|
| A resident hides a leave or a ban, and our messages go to that server. | It looks like one that lists a member, and gets each message itself (P4). |
| We let in a user whose ban all who answer have hidden. | A dead witness and a slow one look the same (limit 8). |
| A ban lies wholly in a lost parent, or a message behind one misses a later server. | The parent may be harmless or not (P8). |
| A dead or denied server's events are dropped if they have no key, and there is no notary. | The specification drops them (P3). |
| An old auth event is forged behind an invented parent, or a leaver backdates a message. | The true event is the same bytes (P2). |
| What a banned user truly said is hidden behind a lost event. | A backdated twin is the same bytes (P2). |
| The only copy is on a plain server that does not name it. | It answers like one that never had it (P6). |
| A message is hidden after its sender's join has lost, or it crossed a mute. | The specification's soft failure (P1). |
| Two servers that put each other out keep their sides, flagged. | Otherwise an outsider could take a closed room (P11). |
| A hostile member blanks a message on Synapse. | Synapse keeps the first copy (P10). |
| Before version 11, a stripped redaction with a reason is not applied. | Synapse names its target by no route. |
| Messages under a lost join never reach Synapse unless we have full state and hold the join's sole parent, which is a message. | It demands a state of which every copy is destroyed (limit 1). |
| A withdrawn knock stays if its plain resident and all named servers have left. | Nobody is left who takes the leave. |
| An invite stays if the inviter and all named servers are out of reach. | From outside, a moderator's ban and a powerless member's look the same. |
| A join whose answer we reject shows in the room. | `send_join` adds it before it answers. |
| A to-device message that a peer keeps refusing is overtaken. So is an event as a bridge recovers. | A refusal that will end looks like one that will not. |
| A postdated message is news. | It looks like an honest one from the other side of our join (P2, P12). |
| A message's redaction that crosses a demotion applies where it came first. | No client can undo a redaction (ruling 25). |
| A call's encrypted signalling marks the room as read. | It is the same bytes as a message. |
| A redaction of state stays where it came first, if the parent that would show whether a removal crossed it is lost. | To void it would show again what may have been redacted in time (P8). A gap that is filled now decides. |
| A later Synapse rejects a redacted restricted join in version 8. | That version's rules demand it. [Wade servers now agree](bugs/a-redacted-join-in-version-8-splits-the-members.md). |
| The resident can show an invented user's receipt under partial state. | Complement demands its omitted members' receipts. [Others' now wait](receipts-under-partial-state.md). |
| A redaction in purged history stays undone after an early import, if Synapse's database is gone. | No copy of it is left here. [All other rows that early builds hid are mended](bugs/an-import-undid-redactions.md). |
| If we join again past a gap before the resident has taken our last messages, our next ones do not descend from them. | To cite them would merge the stale state into the new one. To wait would let a resident that never takes them keep the room cut off ([more](derived-states.md)). |
| Without a notary, history that a dead moderator's setting had shared is closed if today's setting is stricter. | A setting without a key may be forged, and opens nothing (ruling 32). A notary cures it. |

## Rows that are unfinished

| | what is left |
|---|---|
| Walks that end at a bound | `Descent::TooLong` opens nothing, but still reaches its callers, and three uses of `MOST_DERIVED` [still decide](beyond-the-bounds.md). An expected failure shows one. `MAX_REPLAYED` and `MOST_FETCHED` are gone, `ASKED_FOR_AN_ACL` is the size of a round, and `FEWEST_ASKED` is ruling 26 itself. |
| Guessed states | They are gone after our join. Beside it they remain, and settle by a timer. |
| A witness's list of servers | It is asked for once, just after the join. |
| A slow clock's message that misses a sync | [Closed](the-first-screen.md#history-ends-at-the-offer) for a first join through a Wade resident, down to the first screen's depth and for as long as the feed lasts. A plain resident names no end of history, and after a rejoin none is used. |
| A redaction of state that crossed a removal | It is [void however long the fork](beyond-the-bounds.md#a-removal-far-from-a-redaction), unless a server has fetched either event as history. There the walk still ends after 1,024 events. |
| Two ways to miss a redaction of state | Both were left since a plain server tells only by its whole state. A second reader refuted that, and [both are now cured](withheld-state.md#through-a-plain-resident) for states of up to 10,000 entries and for the room's settings. Members' names remain: in a larger state, and where the resident has missed the redaction. |
| A write that the disk drops unnoticed | The old page is whole and valid, but a tree of checksums would show it, as ZFS and Btrfs have. That is a cost, and no impossibility. An expected failure shows it. |
| Messages that never reached a dozen plain peers | [It did not recur](what-was-withheld-is-still-owed.md) in six runs. Three losses with the same signs are fixed. |

## What the fixes broke

Every package passed its own tests. These showed only once all were merged, or when somebody else tried them on real servers.

| | found by | outcome |
|---|---|---|
| Asking about every invite ended true ones: on an ACL's 403, and on a restored server's. | a trial on real servers | Fixed. |
| Remembering a silence hid a healthy server's rooms behind one slow room. | the same | Fixed. |
| Keeping a bridge's order makes its next event wait 36 s after three bad ones, where it waited 0.8. | the same | [Fixed](appservices.md#news-after-bad-events). |
| Without second-hand keys, today's setting stood in for a stricter old one, and opened history. | a new seed | Fixed. |
| Without them, a ban by a server that we cannot reach closes nothing. | a new seed | [Fixed](attested-changes.md). |
| Joining again past a gap that Synapse had purged left our messages uncited. | two stories | [They now reach it](derived-states.md). If that takes over a minute, our next messages do not descend from them. |
| Withholding blank copies cut Synapse off behind an event that it cannot store. | a test against Synapse | Fixed. |

Three of these come from a rule that made the server believe less. Whatever it then leaves out must still close what it would have closed.
The stories and the tests against Synapse are not in `cargo xtask quick`, and nothing else caught the last two.

## What the fixes cost

`9ad26035` and `6693107e` ran by turns on a quiet machine of 32 cores, with seeds 98121 to 98123. A figure in bold breaks the promise of 3 s.

| | before | after |
|---|---|---|
| `lone-join`: speaks | 1.49, 2.34, 1.92 s | 1.55, 2.17, 2.14 s |
| converses | **4.62, 3.62, 3.86 s** | **3.41, 3.05, 3.01 s** |
| full state | 24.0, 28.9, 32.2 s | 26.5, 29.9, 33.2 s |
| the joiner's CPU | 39, 50, 53 s | 42, 51, 55 s |
| peak memory | 357, 342, 355 MiB | 366, 350, 366 MiB |
| `storm-small`: converses, worst | **4.07**, 2.46, 2.83 s | **3.37**, 2.56, 2.33 s |
| full state, worst | 23.3, 18.7, 18.0 s | 19.8, 18.0, 18.4 s |

In each pair of `lone-join` the first screen came sooner, and full state 1 to 2.5 s later, for more CPU and memory. Neither change was traced to its cause. The first run waited longest for the machine, which may flatter its pair.

## The cases and Complement, two rounds later

The reviews' 300 cases were played whole against `74815e76`, four at a time on a busy machine. 297 hold, four of them only after nginx, Caddy and PgBouncer had been installed.
One breaks, and is the limit of a message's redaction that crosses a demotion. Two cannot run. One sends an event that is now refused. The other restores without a ledger and expects its session to live, and holds with `--keep-sessions`.

Complement's faster joins still pass, 56 of 56. Of its other tests 181 passed on `b3c26a5b` and 179 on `8404590a`, where 185 did, and the goal was 183. Both builds were unoptimized, and the machine's load was about 100.
[Four](../docs/clients.md#complement) ask for something that Wade has since chosen not to do. Two more lost a race in the second run, as their logs show.
To pass `TestJoinFederatedRoomFailOver` we would have to stop asking a named server for its key, and so could not check the resident's list of servers with it.
