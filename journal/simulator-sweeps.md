# What the simulator counts as a failure

## The problem

Sweep after sweep failed at about one seed in 400, whatever was mended. The tables at the end of this page say why: about half of those failures were no fault of the server, and the commonest real leak was never looked for.

- A sync was never held to history visibility. Only `/messages` was, an hour after the faults, when every state was known. The audit, which does look, showed users forbidden messages in five of twenty stories.
- A removed server's disk was searched only with `--strict`, which hid 16 leaks in 3,800 seeds.
- 15 of the last sweep's 39 failures had an event's only copy on a passive server, and 3 lacked a dead server's key. Each was sorted by hand, by signs in its log.
- Simulated rooms were small and shallow, nobody redacted, and every cited parent had existed.

## The options

| For what no server can avoid | Verdict |
|---|---|
| Sort failed seeds afterwards, by their message | The first failure ends a seed, so a leak behind a lost key stays unseen. |
| Give up every event that only passive servers hold | Too kind. Wade asks such servers for their heads, and nothing would notice if it stopped. |
| Ask each passive holder for its heads, as Wade would, and give up only what neither those nor any other event lead to | Chosen. The seed goes on, and everything else is checked. |

A lost key is read from the disks in the same way: the event's server is dead, some member lacks the event, and neither that member, its resident nor any moderator's server has the key first-hand.

A leak is excused only by what its giver's disk held at the time, which the simulator can replay. The giver itself is not known, since answers are compressed. So every server that had the message earlier is a
candidate, and is judged as of when it got the message. That errs towards excusing. The requests at the end of a seed, when the giver is known, have no excuse.

For the large room we did not add a setting that lowers the server's bounds. The twist makes the room large instead: 200 more entries of state, and a depth of 5,000. That leaves the server alone, but does not pass
the bounds of 1,000 members.

The check of 741327 was wrong: a repeated setting is answered with the old event's ID. Each setting now has a field of its own, so it is always a new event.

## After rulings 16 to 25

| seeds | server of 0def56d0 | with the rulings |
|---|---|---|
| the usual 300 | 3 fail, all by the order at the greatest depth | 2 fail. Another 17 meet a limit: 15 an unnamed copy, 1 a lost key and 1 a false witness. |
| 912000 to 912059, `--twists visibility,join-rules,invented-parents,deaths` | 5 fail | 11 failed, 5 by leaks. An author's word on the state behind a parent that it withholds has since become a guess, and these were not run again. |
| 30 with `--twists visibility,invented-parents` | none breaks `converge` | 2 do (112 and 127). They are not traced, and are probably a regression. |

Of the two usual seeds, 15 has a server that holds a message but knows no state for it, and so does not serve it. Ruling 16 demands that, and the check was left as it is.
In 296 a newcomer sends its user's message to a server whose only known user has left. That rule closed a gap in delivery of about 65 servers in 1,679, and [has been taken back](who-reads.md#wrong-guesses).

## Excuses that were too kind, and checks that were too harsh

A second reading found four excuses that covered more than the design's limits. Tracing failures found three checks that no server could pass.

| check | was | is |
|---|---|---|
| a false witness | Any lie excused every later leak by its victim, so with the twist `liar` nearly all. | The state that the victim's disk had for the message must still have been wrong about the setting or the reader. |
| an open room | Any public join rule that was ever held counted. | The disk's current state decides. |
| a missing ancestor | It excused a leak to anybody without a removal, so every newcomer could leak to a later joiner. | The reader needs a join that does not follow the message. |
| a redaction | Any excused missing content. | Its sender must have had the right. |
| a lone newcomer | Unknown, though ruling 16 has it. | Recognized from the disk's state. |
| a destroyed parent | The oracle used its true state. So servers that all agreed failed `converge`, for not knowing that an invented parent was an old one. | A second history, in which such a parent adds nothing, will do as well. Servers must still agree. |
| text beside its redaction | Paging forwards can itself fetch the redaction, after the page with the text. | The pages are read again. |

## A sweep of 4,780 seeds

Seeds from 2000000 were played on four builds in turn, each with the fixes so far, and 28 failed. The aim was 20,000.

| seeds | cause | outcome |
|---|---|---|
| 2001134, 2002249 | A message went to a server whose known members had left. | mended |
| 2001367 | A user read past a kick that partial state had rejected. | mended |
| 2004371 | After a rejoin, a witness that was just back from an outage listed a server whose ban we held. It was sent our message. | mended |
| 2001045 | Messages that were shown early stayed unreadable after a rejoin. | mended |
| 2000585 | After a second restore, a sync repeated events. | mended |
| 2001500, 2001890 | A cross-check passed over a false state, or took an author's word behind its own invented parent. | mended |
| 2000807 | Order at the greatest depth, with a clock set back. | narrowed, and a known issue |
| 2000834, 2003208, 2003465 | The check demanded too much. | the check was replaced |
| 2002699, 2002739, 2003886 | A witness can only add to a supplied state, and each server fills one from its own. | known issues |
| 2000748, 2003444, 2003587 | The only copy was in estimated history, which was not served. | probably mended |
| 2001817, 2001850, 2003489, 2003492, 2003807, 2004059, 2004627 | The state differs from all that the oracle allows, six times behind an invented parent. | not traced to the end |
| 2000763, 2001200, 2003689 | A hostile server's own message was shown; a message was not held; forged levels counted after a join through a liar. | not traced to the end |

A seed goes another way on the next build, so "mended" means that its story is a test.

## A third history behind a destroyed parent

In most of the untraced seeds all servers agreed, and the oracle allowed another state. It knew two histories: the true one, and that in which a destroyed parent adds nothing. In both, a stale branch can drop a topic or a join
in resolution (P9). The servers lose nothing, because ruling 9's guard fills that state from their own. With `invented-parents,join-rules,quarrel`, 5 of the 300 seeds from 3100000 failed in that way.

| option | why not |
|---|---|
| Demand only that the servers agree | It would pass a forgery, or a lost ban, that fools them all. |
| Try every history that the parent may have had | There is one for each set of events. |
| **Read those states from the disks, check each slot, and let the oracle derive the rest** | Built, in `audit/filled.rs`. Those five plots pass in four schedules each. |

No such state decides who may read, since a server's own state standing in is how W33 leaked.

## The old plots, played again

The builds on which the untraced seeds had failed were gone. So each plot was played in 14 schedules at `d993fb32`. Five of the 14 plots failed in some way, and a sixth, 3100003, only by a fault of the check.
That is 18 failures in 196 runs, where new seeds give one in 270. Old failed plots are thus the cheapest place to look.

| plot | fails in | cause | outcome |
|---|---|---|---|
| 2004627 | 5 | A leak, and not the old failure. Where no witness can tell a state, a reader needs the same join at a known ancestor and now. A change of name that crossed a kick met that test. | Mended: a removal that the message is seen to follow closes it. None of the 14 fails. |
| 2001850 | 1 | A peer's state on a branch beside our join had a later member of a dead server. An honest witness lacked that there, and lacked the key, so we took the member for a forgery everywhere. | Mended: what is in the state at our join is judged only there. |
| 2003689 | 1 | We had put this down to limit 8, wrongly. The state at the join was true. The forged levels came with a state behind an invented parent from before the join. | [the arbiter](told-states.md) |
| 2004059, 3100159 | 2, 4 | States differ in plots with invented parents. Not traced further. | Neither has split since the arbiter. |
| 3100003 | 5 | A passive server held the join rule to which its user's join had lost, and did not act on it (limit 4). The check excused only a leave or a ban. | The join must now lose among the events that this server holds. None of 7 fails. |
| 2000763 | 0 | By the old log, the resident told a false state behind its own invented parent (P4). | a limit |
| 68, 2001200, 2001817, 2003489, 2003492, 2003807, 2600190 | 0 | 2001200 was [mended](told-states.md). The last five were probably the oracle's missing history. The log of 68 ends before its failure, a message that was not shown, so that cause is lost. | |

## A sweep of 8,860 seeds

Seeds from 4000000 were played with `--twists any`, in blocks of 100, each on the latest build. The aim was 20,000. Seven cores did not reach that in two hours, since they also served the compilers.

| build | seeds | failed |
|---|---|---|
| `d993fb32` | 4,600 | 14 |
| `5c5500dc` | 1,900 | 9 |
| `dcd85fc8` | 1,400 | 3 |
| `cfd5b609` | 960 | 7 |

Only the last build has all the fixes of leaks marked "mended" below, and none of its failures is a leak. The limits that seeds met were `UnnamedCopy` 596, `FalseWitness` 10, `LostKey` 4, `OpenRoom` 2, `LostParent` 1.

| seeds | cause | outcome |
|---|---|---|
| 4002351, 4002688, 4004106 | Leaks. Under partial state a forged ban of a moderator undid that moderator's kick or ban, and its target read on. | mended, as below |
| 4001223, 4004277, 4005344, and probably 4005981 | Leaks. A fork from old parents brought a departed user's join into a partial state. Their server was sent our messages, though we held the ban or the leave. | mended, as below |
| 4005447, 4002860, 4006311 | Leaks. A page of history took the resident's stale state behind an invented parent, though the other parent closed the message. Live events had a test for that, and pages did not. | mended |
| 4003328, 4008735 | A lying resident's state for a page had a setting rejected. That leaked a message in the first, and hid one in the second. | a known issue |
| 4006523 | A leak. A newcomer's message merged a fork in which another server's only join lost. Partial state cannot tell a lost member from an omitted one, so that server was sent the message. | a known issue |
| 4006024 | The liar's own message was shown, by a state that an honest witness told behind the invented parent. That witness probably had it from the liar. | P4 |
| 4002364 | A user's own leave lost in resolution, and partial state could not sign it again. After they rejoined, their sync lacked the room's state. | mended |
| 4004651 | In a large room the only honest witness died, and two deceived ones agreed on a stale member. A later server had the truth, and is heard only where nobody confirms the state at our join. | a known issue |
| 4004473 | As 2003689. | [the arbiter](told-states.md) |
| 4001873, 4002346, 4005356 | States differ in a seed with invented parents, before the arbiter was built. Not traced further. | probably the same |
| 4007914, 4008653 | With the arbiter. A passive server that had joined again kept entries which the others had lost in a merge behind an invented or lost parent. | a known issue |
| 4006527, 4008386 | All servers agree behind several invented parents, on a state that the oracle does not allow. Probably it lacks the history in which they filled those states. | not traced to the end |
| 4001375, 4002911, 4005842 | A server held a message only from a page of history, with no state for it, and gave it to nobody. | The first two have fixes of their own, and the third is a known issue. |
| 4004218 | A later user of a server was not shown a shared message whose state was a settled guess, by our reading of the log. | P8 |
| 4005517 | The founder, which was the only honest witness, died before it could correct the liar. | limit 8 |
| 4008927 | A user's first join got no answer, and their second succeeded. The first was given up while a forged ban had them out, which was recorded as their own departure. So at full state we signed their leave. | [fixed](bugs/a-join-that-was-given-up-ended-a-later-one.md) |
| 4007988 | A member pushed a fork from old parents to a passive server alone. It put that server's user out, and nobody could fetch it. | P6, P9 |
| 4006630, 4008224 | A latecomer lacks a dead server's member, in a seed that has met `LostKey`. The check excuses that only for earlier members. | P3 |

The plots of the 11 mended seeds, and those of 2001850, 4004473, 4001873 and 4002346, pass in four schedules each at `cfd5b609`. That proves little, since we do not know how many schedules failed before. Each mended story is a test that failed without its fix.
Other schedules of 4003328 failed in two more ways. A deceived witness without a dead server's key had that server's invite rejected (P3). And a server rejected its own join to a restricted room by the liar's state, and stayed out.

The sweep then went on to 11,667 seeds, of which 40 failed. Of 1,700 on `cfd5b609`, 9 failed, and of 2,067 on `c188f5d9`, 5. So the rate is about what it was before the fixes. These last seven are not traced:

| seeds | what the check says |
|---|---|
| 4010823 | A user was shown a message against the history visibility. The seed has invented parents. |
| 4009123, 4009139, 4009602, 4011707 | A server's state differs from the oracle's. Each has deaths, and three have invented parents. |
| 4009653 | A server does not serve a message. |
| 4010363 | A client's syncs keep the join of a forger who had left. |

### What the tests' own seeds found

Each change to the engine deals the 300 seeds of the tests anew, so they are a small sweep of their own. Two failed after the merges, and both were old faults.

| seed | cause | the rule now |
|---|---|---|
| 182 | Partial state omitted a user's leave, so their forged message was shown early. Its ancestors were then lost. At full state we withdrew such a message only if its sender was banned. | It is also withdrawn if the join that it cites had ended before ours. A later leave shows nothing, since an honest message may precede it. |
| 185 | A server whose only user was banned held 132 heads. In such a crowd, an event that the current state would hide waits for a merge. But a server without a member cannot merge, and its state lacked an honest member. That member's event led to the undoing of the ban. | A server that is out of the room is held only to the limit of 1,024 heads. |

### A removal that partial state does not count

Seven leaks had one cause. Ruling 16 withholds from a reader whose removal we hold, "even pending or provisionally rejected", and the code had just those two cases. But a removal can also be set aside, or lose in a provisional resolution,
or be older than our join and so in no state at all. Our first fix added only the first of these, and the other two turned up within 2,000 seeds.

| option | verdict |
|---|---|
| Keep every kick and ban on the list of restrictions until full state | Built for our own users, since only later messages are withheld from them. Another server would also be refused the messages from before its removal, which it needs in order to accept that. And a raid would make the list long. |
| Keep another server's removal when the current state drops it, or never takes it | Built. An honest kick that loses a race makes its server wait for full state. |
| Entitle no server by a join from before ours | Newcomers of the same storm look just so, and need our messages at once. |
| When a join brings in an unlisted server, look for a stored event that ends that join | Built. It costs one read for each server that enters. |

The first option went too far. It also kept a ban from a branch below our join, and the returning user then read nothing until full state. A story caught that. Such a ban is no head under any state, so it is kept only behind a bridge or if it is set aside.

## A seed that failed on one machine only

Seed 214 failed under `cargo test` and passed elsewhere, and we suspected the simulator. But the same build failed nine times of nine on the second machine, with the very same event IDs. The passing build had been another one.
150 seeds gave the same traces in two batches on different cores. Even one more read at a room's start moves every later draw, so a seed that passes after a fix proves nothing.
`--schedules` plays one plot with other timings and keys. The plot of 214 failed in 4 of 30 before [its fix](cross-checking-state.md#a-lie-that-has-lost-can-still-be-built-on), and in none after it.

Seed 141 did once fail and then pass on the same build. Servers spool long answers to real files, and the machine's own disk was full in that minute, which probably made the latecomer's join fail.

In seed 102 the check was too narrow. A user's kicker was kicked, which with an old head undid her kick, so she read shared history until a moderator kicked her again. The check looked at the state after each later event,
and the only one that merged both branches was that second kick. It now looks at the state before it too.

## What a seed costs

About 3 s of CPU on a busy machine: a third until the faults end, a quarter for the silent hour, and the rest for the audit and its second hour. The profile is flat. `malloc` and the switching of threads have about 15% each,
and SQLite 13%. One arena with a large thread cache, and `SCHED_BATCH` against preemption at each handing of the baton, took a seed from 2.7 to 3.5 s down to 2.4 to 3.4 s (three runs each, by turns). That is within the noise, so neither was kept.

Call graphs later showed what the flat profile had hidden. Each look at a disk made a new copy and ran the schema's 60 scripts, which was 15% of a seed. The last copy is now brought forward.
In the sweep a seed took 3.5 s on the build before that, and 3.05 and 3.3 s on the next two, which had other changes too and met other loads.
With `GLIBC_TUNABLES` set to one arena and a large thread cache, three seeds took 17.8 and 20.5 s where they had taken 20.6 and 23.4 s, with the same traces. The sweep ran so.
A preloaded tcmalloc gained 3% more. But one of 400 seeds overflowed its stack with it and passed without, probably because its locks wait through the simulated `syscall`.

Twelve of the 300 once ended at the limit of 20 s of CPU. We replayed four, and none was spinning: lost parents are sought for the whole virtual hour. There is now one limit, of 240 s.

Seed 102 came to take about 200 s of that under `cargo test`. A member makes 131 events on old parents, nobody tells the state at about 40, and each server keeps asking: 36,000 requests in 68 virtual minutes.
The profile is flat, so the six crates on that path are now built with `opt-level = 1`. The seed then took 92 s, and the first five took 47 s where they had taken 85 (one run each, and one other change lay between the builds).

## Earlier sweeps

At `e710f4e0`, 39 of 16,300 seeds from 740000 failed, nine of them with leaks. Those with a * also fail at `12ef8530`. The causes come from logs and code, and "probably" marks a mere sign in the log.

| seeds | cause | since then |
|---|---|---|
| 744812 | A liar hid a ban from a newcomer, whose user banned the same user again. The newcomer then backfilled a message from between the two bans, and gave it to the banned server. | [known issue](../README.md#known-issues) |
| 743420* | After an empty disk a server got its own messages back without their state. A later but shallower setting shared history, so it gave them at once to a later server. | [known issue](bugs/a-later-setting-on-a-short-branch-opened-history.md) |
| 741834, 742678, 746233* | A server lacked a removal, or the state under a stricter setting, and gave a message on a guess. | [known issue](giving-on-a-guess.md#what-no-rule-mends) |
| 744764, 749378 | A server that had joined through a liar lacked a kick or a leave, and pushed its user's message to that server before a witness was heard. | the same |
| 744559, and probably 744174*, 752662 | An event's parent was lost, and history was not shared. It was withheld from a server that had joined later. | the same |
| 740766 | A user changed the power levels on a liar's stale state, and left. The room rejected both. After their return we signed a second join that cited the leave, so the room rejected that, and their next message. | [known issue](../README.md#known-issues) |
| 749901 | A forged ban put a user out under partial state, and they came back through a liar. A message of the earlier stay stayed hidden after the history had corrected the states. Why is not known. | [known issue](../README.md#known-issues) |
| 749174*, 750500, 754229, 754819, and probably 742352*, 742489, 747031, 747685*, 752285*, 752332*, 752937, 753134*, 754138, 754202*, 755704 | The only copy of an event is on a passive server. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |
| 754575*, and probably 745035*, 747907* | A server lacks a dead server's key. | [known issue](whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it) |
| 741327* | A lagging server answered a repeated setting with the ID of the old event. The check took that for a new one, and demanded it of a server that had joined in between. | the check assumes too much, and is unchanged |
| 753611* | A leak with no liar. | not traced |
| 753576* | A message is not shown. | not traced |
| 752951*, 755015* | The room counts a user in, and their own server does not. | not traced |
| 752046 | A server that had rejoined probably took an old topic for a head. Merging it would have put its only user out, so it could send no merge, and counted the branch at home alone. | [known issue](bugs/a-shallow-branch-never-counts-where-we-may-not-send.md) |
| 752582 | A newcomer held an old message without its state. A setting that shared history, made earlier across a partition, stood in and opened it to a later server. | [known issue](bugs/a-later-setting-on-a-short-branch-opened-history.md) |
| 753379 | A change of name crossed its user's kick and undid it. Servers that had joined since took it for a shallow branch, and set aside the merge, which came from that user's server. | as 613184 below |
| 754868 | A late merge put a user back in, after the check had looked at their rooms. | the check assumes too much, and is unchanged |

At `3bb84835`, 59 of 28,161 seeds from 700000 failed. This table has the first 17,000, and all the leaks. Those with a * fail likewise at `03458dc5`. The first three rows were sorted by signs in their logs.
A seed normally runs on one core, but those from about 718300 on were given more, which changes the trace: replay one with `taskset -c 0-3 wade-sim SEED --play-in EMPTY_FOLDER --twists any --log debug`.

| seeds | cause | since then |
|---|---|---|
| 704455, 708894, 715931, 716985, and probably 700354, 701823, 703318, 703843, 704822, 706130, 706793, 708937, 710340, 711377, 714784 | The only copy of an event is on a passive server. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |
| 700638, 704203, 704464, 712763, 715959 | Nobody has a dead server's key. | [known issue](whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it) |
| 702721 | A server that knows it is behind probably has no peer left. | as 502420 below |
| 716219 | A newcomer held an old message without its state. A later setting from a short branch stood in, and opened it to a later server. | [mended](bugs/a-later-setting-on-a-short-branch-opened-history.md) |
| 709392*, 711513* | After an empty disk a dead server's message never came, probably for want of its key. | [known issue](whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it) |
| 701034*, 703972*, 707385, 710031*, 710898, 717027, 719734, 720736, 724815 | A server that had joined through a liar lacked or rejected a removal, and served the removed server before a witness was heard. | [known issue](giving-on-a-guess.md#what-no-rule-mends) |
| 710395* | A newcomer whose partial state seems to have lacked a ban pushed a message to the banned server. | probably the same |
| 721180 | A newcomer under partial state lacked the key of a kick. A further user's join cited that kick, and the message that followed was pushed to the kicked server. | [known issue](giving-on-a-guess.md#what-no-rule-mends) |
| 727215 | Resolution had left the room with no history visibility. A newcomer took that for shared, and gave the latecomer an old message whose state it lacked. There was no liar. | [mended](bugs/a-room-without-a-setting-opened-its-history.md) in a test of the engine |
| 717242 | A server that was catching up held a ban and a later message, and lacked the event between them. It took the room for public, and served the banned server. Its disk was failing. | [known issue](bugs/a-waiting-ban-closed-nothing-beyond-a-missing-event.md#what-is-left) |
| 712267 | A message merged a fork that erased a server's membership, and a later merge brought back an old ban. The join before that ban passed for one since the message. | [mended](bugs/an-erased-member-passed-for-a-later-one.md) |
| 700884* | A kick that withdrew an invite was shown while it awaited its parents, and again once the invite had entered the graph. | [mended](bugs/a-late-invite-replaced-its-withdrawal.md), unless an earlier member event of that user comes late too |
| 701847*, 709575 | A message soft-failed because of its sender's own leave, and stayed hidden. | [mended](bugs/a-senders-own-leave-hid-a-message.md) |
| 702258, 703403 | A server that had joined through a liar does not serve an event. | not traced |
| 701891* | A hostile member gave a message on old parents only to a passive server. The oracle counts it, which is probably why it has a join that lost on the user's own server. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |
| 706788* | Three events were lost, and a user joined again after an empty disk, with a clock that had gone back. The servers guessed the state behind the loss, and have the new join where the dates give the oracle the old one. That is probably why none of its states fits theirs. It then names a user whom the servers do count. | open |
| 709917* | A hostile member's message on old parents had the last Wade user's join lose to a later join rule, as resolution demands. The founder had died, so the audit had nobody to speak. | the check assumes too much, and is unchanged |

At `12ef8530`, the other later seeds were played again. The first row was sorted by the graph, and the oracle was not asked again without those messages. The last two were only sorted by signs in their logs.

| seeds | cause | since then |
|---|---|---|
| 724422, 727026 | A hostile member gave messages on old parents only to a passive server. The oracle counts them, which is probably why it has a join lose to a later join rule. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |
| 721014 | The resident lost its disk and the only other witness died. A member's list had that server's events, which no key proved, so the state stayed partial. | [known issue](keys-of-dead-servers.md#a-keyless-event-and-no-witness) |
| 719956 | A liar's state had true events rejected. After a rejoin a witness corrected it, and they were rejected again. 611253 and 620341 below look alike. | [open](bugs/a-seal-kept-a-correction-from-its-own-stay.md), and shown by a test of the engine |
| 719294 | It ended with signal 9 in the sweep. By itself it passes, in half of its 20 s of CPU, and no server spins. | no defect found |
| 726267 | A user's join lost to a change of the join rule, and their later messages stayed hidden. | [known issue](bugs/a-senders-own-leave-hid-a-message.md#what-is-left) |
| 719936 | A user who had joined again was not shown a message from their earlier stay, which had ended under partial state. It had crossed their join, and a seal probably kept its state from being derived. | [known issue](bugs/a-seal-kept-a-correction-from-its-own-stay.md#it-also-needs-no-liar) |
| 717038, 722765, and probably 724374, 724898, 727130 | Nobody has a dead server's key. | [known issue](whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it) |
| probably 722579 | The only copy of an event is on a passive server. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |

At `522e0435`, 18 of 6,000 seeds from 610000 failed. Seeds may go another way on any other build, so the counts are not of this one. Those with a * fail the same check at `03458dc5`.
The first ten in the table were sorted by signs in their logs, and not traced.

| seeds | cause | since then |
|---|---|---|
| 610260, 610589, 610842, 610847, 610947, 612986*, 614178, 615208 | The only copy of an event is on a passive server. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |
| 610514 | Nobody has a dead server's key. | [known issue](whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it) |
| 613382* | A confirmed join to a restricted room was probably set aside. | [known issue](bugs/a-join-that-was-set-aside-was-confirmed-by-a-welcome.md) |
| 615887* | A newcomer that had joined through a liar wrote to a server that had left. | [known issue](giving-on-a-guess.md#what-no-rule-mends) |
| 610049 | A banned server asked for states and history without a pause, until the seed ran out of CPU. | [mended](bugs/two-unchecked-states-ended-each-others-pauses.md) |
| 610505* | A message's own server lost its disk, and the only other intact copy was on a passive server that had been banned. Content is sought only from the author and from members. | [known issue](../README.md#known-issues) |
| 611605* | A member's messages on old parents undo a kick in resolution. The servers that had them as heads were dead or banned, and they are shallower than the others' joins. | [a known issue at the time](merging-forks.md#a-branch-that-looks-like-our-own-past) |
| 611253* | A liar's state had our user's join rejected. In the next stay the history corrected two states, and the join was rejected again. Why is not known: the plain case is put right. | [known issue](bugs/no-witness-could-undo-a-later-leave.md#what-is-left) |
| 613616* | A change of name crossed its user's ban and unban. Their own server counts it, as resolution does. The others set it aside, and the dummy event that cites it too. | [known issue](../README.md#known-issues) |
| 613184 | A late branch undid a ban, and its user joined on top of it. Servers that had joined since set that join aside, and did not merge the branch, whose last event is from a server that has left. | [known issue](../README.md#known-issues) |
| 615142 | The first peer refused a page, so history went on from the store, which lacked four messages. A later scroll placed one of them before its ancestor. | [known issue](../README.md#known-issues) |

With the mend of 610049, one of the 400 seeds from 620000 failed, as it does without it. In 620341, as in 611253, events that a liar's state had rejected in an earlier stay were rejected again after a correction
by the history, and a user was not shown a message from that stay. It is not traced further.

At `03458dc5`, 5 of 2,845 seeds from 600000 failed.

| seeds | cause | since then |
|---|---|---|
| 600957, 602025 | A hostile member gave messages on old parents only to a passive server. The oracle counts them, and so has a join or a knock lose that the servers keep. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |
| 602569 | A member's server died, and another had no key for its join. | [known issue](whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it) |
| 602145 | A server that had left was given a message, and nobody would give it the kick before that. After two minutes it served the kicked server. | [known issue](giving-on-a-guess.md#what-no-rule-mends) |
| 601515 | Forged power levels had partial state reject a ban and the next message, which the banned server was then given. | [mended](bugs/a-forgery-had-a-ban-rejected-and-its-target-served.md), unless the message is accepted |

At `e817ffb6`, 19 of 7,803 seeds from 500000 failed.

| seeds | cause | since then |
|---|---|---|
| 500059, 505099, 506765 | A hostile member gave an event on old parents only to a passive server, which did not name it. The oracle counts it in the state, and no server does. | [known issue](bugs/the-only-copy-was-on-a-server-that-was-out.md#what-the-requests-reveal) |
| 504091, 506894 | A message's own server died or lost its disk. The only other copy was on a passive server that had been banned, or that did not name it. | the same |
| 504220, 506880 | A member's server died just after joining, and no witness had its key. | [known issue](whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it) |
| 500355 | A liar listed a server that had left, and the newcomer gave that a message. | [known issue](giving-on-a-guess.md#what-no-rule-mends) |
| 501310 | A newcomer's message followed a kick that still waited for a key, by way of a state that it only assumed. It went to the kicked server. | [mended](bugs/a-further-join-led-our-messages-past-a-kick.md), if we have the kick |
| 505116 | A message's parent was lost, and it was withheld from a server that had joined beside it. | [known issue](giving-on-a-guess.md#what-no-rule-mends) |
| 506235 | A join to a restricted room was set aside when its authorizer's join lost. The others offered the user a new template and told the state at the join, which passed for a confirmation. The user stayed joined at home. | [mended](bugs/a-join-that-was-set-aside-was-confirmed-by-a-welcome.md), unless the join had been confirmed |
| 506927 | A liar gave a stale state, and the honest witnesses were out of reach. Our user changed the power levels on that state, left and came back, and their next message cited those, which the room rejects. | [mended](bugs/after-a-rejoin-a-message-cited-levels-that-rested-on-a-lie.md) |
| 507226 | A missing parent came without its content, in a page of history that was fetched to check a state. It was then added from the store, and nothing sought the content. | [mended](bugs/a-parent-that-came-with-history-stayed-blank.md) |
| 507547 | A forged ban put a user out under partial state, and she joined again. She was not shown a message from between the two, which followed history that had been cited newest first. | [mended](bugs/a-returning-user-lacked-a-message-behind-cited-history.md) |
| 503921 | A clock was set back, and later servers passed for earlier ones. | [mended](bugs/a-clock-that-was-set-back-gave-a-later-server-a-secret.md) |
| 504266 | A server that had left never counted a kick, and served the kicked server. | [mended](bugs/a-server-that-had-left-served-a-kicked-one.md) |
| 500641 | A kick's parent was lost, and its target's later topic outlasted it. | [mended](bugs/a-kicked-users-later-topic-outlasted-the-kick.md) |
| 503512 | A message that history took from the store stayed without its content. | [mended](bugs/history-from-the-store-stayed-without-its-content.md) |
| 502420 | A server knew that it had lost events, and its only peer died. It kept the room from a client whose token was lost, [until the operator should overrule it](../docs/disks.md). | rulings 13 and 15 demand that, and the check is unchanged |

At `a9e44723`, 35 of the 10,000 from 400000 failed. These of their causes are not in that table, and are not mended:

| seeds | such as | cause |
|---|---|---|
| 6 | 400331 | After a lost token a wrong clock had an event shown twice. That is mended but for a [known issue](../README.md#known-issues). |
| 4 | 402915 | A server gave out a message whose state it lacked, and lacked the ban or the setting that closed it. It now waits two minutes first. |
| 1 | 406861 | A server that had joined through a liar rejected a kick, and gave the kicked server a message before a witness was heard. |
| 1 | 401889 | All servers set a join aside, and its user was then invited again. The check demands that what the final state allows counts. Ruling 3 counts it only once it is cited, and [so does the server](which-heads-count.md#the-choice). |
| 1 | 409593 | The seed used up its 20 s of CPU during the audit. Its servers had asked for lost states and history all hour. It has not been traced, and may have had the cause of 610049. A lost parent is sought for ever, ever more slowly: in 500641 six servers made about 140 requests for it in 46 minutes. |

With `--strict`, 43 more of the 9,000 from 401000 failed, since a removed server had a later message of shared history. Twelve were looked into. As far as the logs show, each
message came from a server that had not heard of the removal, or that had joined since and still listed the removed one. No answer in the audit gave one away.
At `e817ffb6` it was 9 of the 1,500 from 520000. One of them, 521287, led to [a giver that could have known](bugs/a-full-state-opened-what-a-partial-one-had-closed.md). The givers in the others are not traced.

Earlier sweeps found these, which did not recur, and which may or may not have been cured:

- A server that joined through a liar after an empty disk lacked a ban for good (312594 at `de1d7fa`). It is not traced.
- A lie in one participation had true events rejected, and the next was left without them (21501366). A lie also stands if the only honest witness dies before it is heard.
- The founder died with an event on which every other join rested, and those users stayed joined on branches that never met (20501800 with `deaths`).
- Most witnesses denied the state at a boundary event, and the one that knew it was asked only after ten minutes (21500704).
- A server that had lost its disk was not brought back, and a dead server's rejected event reached only one member. Neither is traced.

## The failures from 55000000

Each plot was played with four schedules at `cb561e70`.

| seed | failed | cause | outcome |
|---|---|---|---|
| 55001218 | 4 | [No leave could be signed while catching up](bugs/a-server-that-was-catching-up-could-not-give-up-its-join.md). | Mended. All four now fail a later check: a message behind a lost parent does not reach a server whose join it is not seen to follow. |
| 55001060 | 4 | [A newcomer's only copies](bugs/a-newcomers-only-copies-were-given-to-nobody.md). | Mended. |
| 55000971 | 3 | [A liar confirmed its own lie](bugs/a-liar-was-asked-to-confirm-its-own-lie.md). | Mended. |
| 55000056 | 3 | [We rejected our own join](bugs/a-lie-had-us-reject-our-own-join.md). | Mended. One schedule then failed otherwise: after an old disk a resumed join was given up as overtaken, probably because its template cited our own lost join, which looks like a kick. The user is still invited at home, so no leave is sent either. That has been [mended](bugs/a-lost-join-was-taken-for-a-kick.md). |
| 55001273 | 3 | The same. | The join is accepted. But the only honest witness loses its disk unheard, and other lies stand. |
| 55000663 | 2 | The only honest witness died unheard, and the resident left out a leave. | A limit of the design. |
| 55000947 | 2 | A false state decided who reads. | A known issue. |
| 55001125 | 2 | A user was kicked, and then their kicker. With a head on old parents the first kick lost, so the user was in again and read shared history. | The server seems right. The audit resolves the message with one other event, and this takes two. It is unchanged. |
| 55000076 | 1 | States differ behind an invented parent. | A known issue, not traced further. |
| 55000305, 55000632 | 0 | | Not reproduced. |

About 290 new seeds from 56000000 passed at `cb561e70`. With some of the fixes, at least 48 ran from 56001000, and with all of them 226 from 56002000. Two failed, and each fails in one schedule of four at `cb561e70` too.

- In 56001048 a server with `repair = false` and a clock that was ahead took a topic for older than its join, since the room was at the greatest depth and the parent was late. Neither the topic nor any later event counted.
  That has been [mended](bugs/an-event-stayed-below-our-join.md).
- In 56002001 a user rejoined through a resident that did not cite their last messages. Their next did not descend from those, and a client was shown it first. That looks like [the known issue](rejoining.md).

## The failures from 57000000

Of 1,500 seeds on the `profiling` build of `bc59dfa9`, with a stricter `saved` check, eight failed. None is traced to the end.
57000297, 57000553, 57001109 and 57001381 leak a message. In 57000531 and 57000664 a message is not shown or not held, with nobody hostile.
In 57000351 all servers differ from the oracle, and in 57001006 an unauthorized message is shown.

## After rulings 31 and 32

All ran on the profile of `cargo test`, with the audit that reads the interim flag. The sweeps are small, since the machine was shared.

| build | seeds | failed |
|---|---|---|
| with disputes and second-hand keys, and still with told states across gaps | the usual 300 | 4 |
| the same | from 61000000, stopped after some 340 | 4 |
| with derived states too (`8260cb63`) | the usual 300 | 1 |
| the same | 62000000..62000400 | 1 |
| the same | 0..60, each with `built-on` and `lost-parents` | 0 |

| seed | what happened | what became of it |
|---|---|---|
| 102, 61000092 | A change of state behind a destroyed parent kept the flag up for good. | Both pass with derived states. |
| 299 | A banned server took a deceived member's state across a gap, and set its own ban aside. | It passes with derived states. |
| 15 | A server bridged a branch from beside its join, and never fetched two messages of it. | It passes with derived states. We did not confirm that the cause is gone. |
| 61000252 | A page of history was given states without a stricter setting that had no key, and a user read it. It failed on 8 schedules of 8, and on none of 16 at `9ad26035`. | Mended. |
| 62000170 | A server could not reach a moderator's, and so had its key only second-hand. It went on without a ban, and sent its user's message to the banned server. It too failed on 8 of 8, and on none of 16 before. | [Mended](attested-changes.md). |
| 8, 296 | A server whose resident had hidden a removal relayed another's message to the removed server. In 8 an honest witness had been disputing that state for 20 s. The giver is inferred, since the log names no sender. | Seed 8 is [mended](attested-changes.md). |
| 61000337 | A user read on a state that had been lied about. | Not traced. It passes on a later build. |
| 61000189 | A server gave shared history to one whose lost join counted again. | Probably the check: it resolves only pairs of events, and here it takes three. Not changed. |

For seed 8 we thought of withholding messages from a server whose members a disputing witness has as banned. We did not build it then. A liar's dispute lasts for good in about one seed in 22,
and could then keep messages from an honest server.

That limit, `Disputed`, was wide: it asked only that the server with the flag was once lied to. It now asks for an open dispute that no history can end.
That at once showed [a flag that never ended](bugs/an-unproven-auth-event-kept-the-state-flagged.md).

## With attested changes

The machine was shared, so these are small too.

| build | seeds | failed |
|---|---|---|
| `ad743d86`, optimized | 70000000..70000400 | 1 |
| with [attested changes](attested-changes.md) | 71000000..71000150, each with `liar`, `visibility` and `join-rules` | 1 |
| with its later rules too | 72000000..72000030, each with `lost-keys` | 1 |

Each plot was later played in six schedules at `74815e76`.

| seed | failed | what happened | what became of it |
|---|---|---|---|
| 70000087 | 5 | After a rejoin, `/messages` forwards got 503. The absence had been fetched, and the task that fetches it had ended. Then its gap opened again, probably for a latecomer's old events. A page that met a withheld row fetched nothing, so only a scroll backwards could have ended that. | Mended: such a page fetches the absence itself. |
| 71000107 | 5 | A join lost to a join rule. Its user then changed their name, and spoke. Both were set aside, and Synapse would soft-fail both. But in the check's resolution the change of name outlasted the join that it cites, so the check took the sender for a member. | The server is right (P1). The check now leaves out a change of name that no other server has cited. The plot then failed on a newcomer that had fetched that branch backwards, so the check also adds the message's ancestors and leaves out its descendants. The join must still lose by the oracle. |
| 72000010 | 6 | The founder died. The latecomer's resident had never had its key, and lacked its last power levels. The latecomer could not verify them either, and flagged its state. | The server is right (P3, ruling 32). With `lost-keys` a flagged latecomer may now lack the very events that its members may lack, and nothing else. |

## With the engine's assertions

All ran on debug builds, on a shared machine. No [assertion](invariants.md) fired.

| seeds | failed |
|---|---|
| 73000000..73000150 | 0 |
| 74000000..74000250, each with `liar` and `visibility` | 1 |
| the usual 300 | 0 |
| from 75000000, stopped after 200 to 300 | 2 |

| seed | what happened | what became of it |
|---|---|---|
| 74000130 | A user read past their ban, whose sender the resident had hidden. | [Mended](attested-changes.md#our-own-users-ban-by-a-moderator-whom-the-resident-hid). It passes in six schedules. |
| 75000204 | An invited user joined and spoke. One server set the message aside as coming from outside the room, and never showed it. | Not traced further. It fails in two schedules of six at `74815e76` too. |
| 75000009 | It was killed, probably at its limit of CPU. After a flood and the founder's death, servers keep asking for states that nobody knows. | Not traced. It is slow at `74815e76` too, and the assertions are not among its costliest functions. |

## A seed that goes two ways

At `74815e76` seed 20 has two traces, in about equal shares. They part in one server's turn, soon after it has joined again with a restored disk. Both still occur with each of these:

- the same folder and the same core;
- no randomization of addresses;
- no `/dev/urandom`, which is opened once;
- no `/proc/uptime`, which retention reads at each start.

The cause is not found. One guess is left untried: a thread that ends gives up the baton before the C library has freed its stack and its memory. So later addresses depend on real time, and some libraries seed hashers or choose locks by address.

It did not recur at `d8dbd7d2`: seeds 20 and 132 each had one trace in four runs. With the fixes up to `f7351a90` the usual 300 each had one in two runs. So nothing was changed. Reading gave two places where an address decides, and neither is shown to be the cause:

- `parking_lot` hands a contended lock straight to its waiter if a random time of under 1 ms has passed since it last did. The generator is that of a bucket, which the lock's address chooses.
  That would give just two traces. Four seeds had 48 to 198 wake-ups by that library, of locks and condition variables together. To move the clock on by 1 ms after each would take the choice away.
- `ahash` seeds each cache's hasher by an address, which chooses an entry's shard. The simulator's rooms hardly fill a cache. `ahash::random_state::set_random_source` would fix the seed.

## Two seeds traced

Both were played on the debug build of `d8dbd7d2`.

**75000204** fails in 6 schedules of 12, and we traced the one numbered 2.

1. A rejoin lost to a join rule, and with it the invite that this user had sent. The invited user joined and spoke on the losing side. Every other server set both aside, as ruling 3 says.
2. A hostile member sent a message that cited this branch and an invented parent. It is a member, so the branch now counted, and the invited user's join won.
3. Nobody could tell the state before that message. The join of `s2` lay on another branch, so it was not seen to have been there, and yet seemed to have been. Such a server [is given nothing](bugs/a-message-without-a-state-was-withheld-or-stripped.md), since it might keep a stripped copy for good.
4. So `s2` asked in vain for an hour. Nothing else led it to the branch, which stayed set aside. Its state lacked that join and was flagged as contested, and the message stayed hidden.

The check is right, and is unchanged. A stripped copy would give `s2` the message's parents, and a Wade server goes on seeking the content. But its clients would be shown a blank message, where that may never be proved to be owed.
The cure seems to be an answer that gives the parents and is never shown. It is not built, and an expected failure shows the third step.

**75000009** passes on that build, within its limit of CPU. Three servers ask for the states of a flood that a dead founder alone could tell, about 40 times a minute each, for the whole hour. That is a cost and no wrong answer, and is unchanged.

## A ban that counts only on its target's server

Seed 95 on 3146b44b broke `saved`: the room counts `@ada:s2` in, and her own server does not. It has since been [mended](bugs/a-ban-counted-only-on-its-targets-server.md), by the last cure below.

- At 37 s the room's creator on s0 bans her. The ban reaches s2 and its parent reaches nobody. At 56 s s0 dies for good.
- At 229 s s5, which has gone back to an old disk, refuses s2 the state before the ban with 403. So s2 [judges the ban by its own state](bugs/a-ban-whose-parent-we-missed-never-counted.md), and is out.
- It passes the ban on, and answers the others' requests for that state. They keep the ban waiting for the rest of the hour. The log does not say why. It fits P8, by which a change with no way back to the graph does not count.

The rule that obeys is older than this round, whose changes have only dealt the seed anew.
The plot fails in 1 schedule of 48 on this build, and in 1 of 48 at `d8dbd7d2`. There the one numbered 15 has the same 403 from s5, and the ban counts 5 ms later.
Ten runs of seed 95, from two builds of this code and on 1 to 32 cores, had one trace.

| a cure | why it was not built |
|---|---|
| Obey only the 403 of a server that has the ban. | Nothing shows that of a plain server. And s0 itself could have refused and then died, with the same end. |
| Let the others count a removal on the word of its target's server. | It changes whose word decides a state, and needs its own sweeps. |
| Have a server that is out by such a removal sign a leave on the room's heads, as for a user who is counted in though we thought them outside. | It looks the cheapest, and the membership would then differ only in name. Not tried. |
