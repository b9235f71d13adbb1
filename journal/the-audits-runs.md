# What the audit's runs decided

[The audit](../lab/audit/README.md) plays stories against real servers, and judges the record from outside. For many builds we mended each cause that it showed, and played new seeds.
Every run and cause up to `ff0458ab` is in that commit's `lab/audit` folder.

## Mending cases did not move the rate

| build | runs | kept every promise | new causes |
|---|---|---|---|
| `0fcd0f4`, with drafts of the harness | 107 | 35 | |
| `b767602` | 17 | 11 | |
| `0f8c1e7` | 51 | 39 | 5 |
| `d1e0a19` | 17 | 14 | 1 |
| `a9e4472` | 51 | 34 | 3 |
| `671050e` | 17 | 15 | 0 |
| `e817ffb` | 51 | 39 | 2 |
| `9c0cf46`, with three more stories | 20 | 11 | 3 |
| `03458dc` | 40 | 25 | 3 |
| `3bb8483` | 30 | 22 | 5 |
| `12ef853` | 40 | 26 | 2 |
| `e710f4e` | 32 | 23 | 0 |

After the first fixes about three runs in ten still broke a promise, build after build. The causes were new each time, but they fell into a few kinds, and each kind had one guess behind it.
So we replaced the guesses by rules.

| check | what kept happening | rule |
|---|---|---|
| `may-read` | A message was shown before its state was known, and the missing parent was the reader's ban, or made their join lose. | [Who reads follows from a state](who-reads.md). |
| `may-read`, in `liars` | The state before an invented parent was a member's word, or our own present one. | [Witnesses come first](told-states.md). |
| `sync-forwards`, `descends`, `send-at-once` | A user came back through a resident that had not heard of their leave. | [Settle one stay before the next](rejoining.md). |
| `scroll-order`, `first-scroll` | A side branch was found after the page in which it belonged. | [No page before its order is known](the-order-of-history.md). |

## With the rules

The machine was overloaded, and stalled for up to 70 s in a story. So the runs that broke only a limit on a wait are counted apart.

| build | seeds | runs | kept every promise | broke only a wait | broke more |
|---|---|---|---|---|---|
| `6b21126a` | 6101, 6102 | 22 | 9 | 7 | 6 |
| `54804934` | 6103 | 9 | 3 | 4 | 2 |

No run showed a leak or a wrong state. `restores`, `lost-disks` and `rewinds` were played apart, with seed 6101. At `6b21126a` the last two broke `sync-no-repeat`,
and `rewinds` also `sync-sender-order`. At `be3d2a07` all three broke only `join-in-3s` or `send-at-once`.

| check | story | cause |
|---|---|---|
| `held` | `backdating`, all three seeds | A message from before a newcomer's join reached it alone. That had [four causes](spreading-events.md#a-tip-from-before-our-join), which are mended. |
| `held` | `everything`, 5101, with a patience of 60 s | Its record is lost, and it did not recur in two runs with 120 and 180 s. A run of `backdating` with 30 s showed the likely cause. A server had all 68 events that it was said to lack, but had just joined a closed room, and gave them to nobody while it awaited its witnesses (ruling 24). The survey cannot tell that from a loss, so it needs a patience of over two minutes. |
| `soft-failed` | `backdating`, all three | P2. |
| `shown` | `liars`, two | Messages behind an invented parent, whose reader rejoined later. It fits P8. |
| `reaches-sync` | `liars`, 6103 | A user who had joined 11 s earlier was not given five messages. An older member on that server got at least the first. That run did not log the graph, and a second did not show it. A test of the engine does: whoever [joined behind a guess](who-reads.md#wrong-guesses) was passed over. It is mended. |
| `descends` | `censors`, one | A leave was on a branch that the resident lacked, which the design excepts. |
| `scroll-order` | `joins`, one | Probably a side branch that a page left out, which has been mended. |
| `page-comes` | `backdating`, one | A user who was not in the room scrolled, and waited 55 s for full state. Reads of history now ask peers [as sends do](bugs/a-non-member-waited-for-full-state.md), until one tells. |

## Seed 7101

Seventeen stories were played once each, with a patience of 180 s, on an overloaded machine. Seven kept every promise, two broke only a wait, and eight broke more. So the rate has not fallen.
`liars`, `backdating`, `clubs` and `restores` were not played with this seed. The build was `8305ba04`, but `953d20dd` for `deaths` and `crashes`, and `69894343` for `errands` and `proxies`.

| story | broken | cause |
|---|---|---|
| `calm`, `partitions`, `joins`, `outsiders`, `postgres`, `synapse`, `censors` | nothing | |
| `deaths`, `errands` | only waits | |
| `clocks` | `may-read` | A leak: one of our users read another's message [by the state that we had signed it on](who-reads.md#wrong-guesses). Mended. |
| `clocks` | `flag` | The audit's own fault. After a clock has gone back, a member event is dated just after the one that it replaces, and that passed for its true time. It now counts as no earlier than its parents. The self-test was not run after that change. |
| `lost-disks` | `device-news`, and a wait | An acknowledged [update was lost with the disk](device-lists.md#the-choice). Mended. |
| `forgery` | `descends` | A spare join [passed for the user's last event](rejoining.md). Mended. |
| `crashes`, `outage` | `scroll-order` | [Two causes](the-order-of-history.md) fit them, and are mended. Each story then kept every promise once. |
| `proxies` | `scroll-order` | A first scroll had its user's ban before 16 of that ban's ancestors. [No stored path led to them](the-order-of-history.md). Mended. |
| `rewinds` | `join-let-in`, and waits | The clock was three hours back, and a second user rejoined under partial state. That state omitted their leave, so the join was dated before the leave, and lost to it. Their next try, 4 s later, succeeded. Mended in `ceb995f2`. |
| `everything` | `shown`, and a wait | After a partition one server soft-failed a join and its user's message, while a change of the join rule from an old fork counted. We took that for P1. But nobody removed that user, their join loses to no single branch beside it, and they were joined in the end, so the message should have come back. Their [whole stay lay in a gap](what-was-hidden-stays-so.md#a-whole-stay-in-a-gap). Mended. |

Earlier failures were played again, with the same patience.

| story | build | |
|---|---|---|
| `backdating` 6103 | `e82b1ed2` | `held`, for three events |
| `backdating` 6101, 6103 | with [the cure](spreading-events.md#a-tip-from-before-our-join) | `held` is kept. Both break `soft-failed` (P2), and 6101 broke `page-comes`, which was not yet mended. |
| `everything` 5101 | `e82b1ed2` | only a wait |
| `liars` 6103 | `e82b1ed2` | a wait, and `shown` for three messages behind an invented parent. They got their verdicts after their reader had left, which fits P8. |

## Seeds 8101 to 8108

Seeds 8101 and 8102 were chosen beforehand, the second for after the fixes. The others filled the time between. Each run was played once, with a patience of 180 s,
and `upgrades` began with `0def56d0`. The machine had 32 cores and a load of 60 to 185.

| seed | build | stories | kept every promise | broke only a wait | broke more |
|---|---|---|---|---|---|
| 8101 | `d993fb32` | all 23 | 18 | `restores` | `backdating`, `liars`, `partitions`, `outsiders` |
| 8103 | `d993fb32` | all 23 | 17 | `clubs`, `outage` | `backdating`, `liars`, `backlogs`, `censors` |
| 8104 | `d993fb32` for six, then `5c5500dc` | all 23 | 19 | `proxies`, `rewinds`, `clubs` | `backdating` |
| 8105 | `5c5500dc` | `censors`, `liars`, `clubs`, `everything`, `rewinds`, `upgrades`, `backlogs` | 4 | | `liars`, `everything`, `censors` |
| 8106 | `5c5500dc` for two, then `dcd85fc8` | the same seven | 4 | | `censors`, `liars`, `upgrades` |
| 8107 | `dcd85fc8` | `censors`, `liars`, `clubs`, `partitions` | 3 | | `censors` |
| 8108 | `dcd85fc8` | `censors`, `liars` | 2 | | |
| 8102 | `cfd5b609` | all 23 | 17 | `censors`, `rewinds`, `lost-disks`, `outage` | `backdating`, `joins` |

So 84 of 112 runs kept every promise, which is the old rate. Seed 8101 showed no wrong answer about an honest event, and five of the six below came from the seeds that nobody had asked for.
Fixes went on after `cfd5b609`, so seed 8102 was [played again](#the-repeat).

### Wrong answers

| run | broken | cause |
|---|---|---|
| `censors` 8103 | `same-state`, `right-state` | The levels were [redacted while a server was out](stripped-levels.md#a-redaction-from-our-absence). Back in, it rejected an invite that only their redacted form allows, and differed for good. Mended. |
| `censors` 8105 | `join-let-in`, `joined-at-home`, `held`, `shown` | The same, but it rejected the next levels, and so every answer to its next join. Each resident had taken that join, and it signed about 75 in five minutes. The cause is mended, and the repeating is not. |
| `liars` 8103 | `shown` | Seven honest messages behind an invented parent were [hidden for good](who-reads.md#wrong-guesses) from two users who came back. We had put such cases down to P8, but P8 ends when the state settles. Mended. |
| `censors` 8106 | `shown` | After a partition one server [hid a message](what-was-hidden-stays-so.md#a-whole-stay-in-a-gap) whose sender nobody had removed. The cause that is mended was inferred from the log. |
| `censors` 8107 | `scroll-order` | A server that was out of the room [passed a stretch of history](the-order-of-history.md#a-late-event-whose-parent-is-lost), and showed it on the next page, 284 events too late. Mended. |
| `backdating` 8102 | `held` | A newcomer without extensions had the only copies of two messages on old parents. Its user left before their state was found, and after the rejoin it never passed them on. Their senders were out of the room, but an honest late message looks the same. Not traced in the code, and open. |

### What else broke

| runs | broken | why it is not counted above |
|---|---|---|
| `upgrades` 8106 | `may-read` | A banned user read 57 messages, on a server that still ran `0def56d0`. Not traced further. No newer build broke that check. |
| `backdating`, all four | `soft-failed` | It is expected there (P2). These records were not read for it. |
| `partitions` 8101; `liars`, `backlogs` 8103; `liars`, `everything` 8105; `joins` 8102 | `descends` | Limit 7. Each of the seven was a user's first message after a rejoin, and their old branch had another join rule. In six, to cite it would have changed the reference's state. |
| `liars` 8103, 8106 | `scroll-order` | P12. Only the liar's own messages of depth 0 were out of place. |
| `liars` 8101 | `held` | One such message spread only after three minutes. The founder then showed it, but did not serve it before the run ended. We take that for P12 and a wait, and did not trace it. |
| `outsiders` 8101 | `right-state`, `joined-at-home` | The audit's fault. The last honest event was the leave of a server's last user, and among 27 outsiders' tips the search for what is set aside gave up. It now tries that choice first, and the same history keeps every promise. |

### Waits

These are not the machine's fault.

| wait | runs |
|---|---|
| A rejoin that is put off gets its refusal after 3.0 to 3.7 s, while another resident is silent. | `restores`, `partitions` 8101 |
| In a room that is not open, a user reads nothing for 19 to 24 s after joining, probably because its state is unknown. | `liars`, `restores` 8101; `clubs` 8104 |
| A second user's join, which the resident took at once, returns after 14 or 22 s. | `clubs` 8103, `liars` 8101 |
| The first send after an outage among plain peers, or after a lost disk, waits 10 or 11 s. | `outage` 8102, 8103; `lost-disks` 8102 |

The other late joins, sends and reads took 3 to 13 s, and one send 20 s after a lost disk. One send under partial state got a 503. Most came in runs in which the machine stalled for 17 to 50 s, and they were not traced.

### `wild`

Seeds 8111 to 8115 and 8121 ran `d993fb32`, and the others `cfd5b609`, each on six busy cores. None broke `saved`, `partial`, `converge` or `order`. Six of the ten chosen seeds broke `join`, by waits.

| seed | `join` |
|---|---|
| 8111, 8114, 8118, 8119 | Kept. |
| 8112 | The first send after an empty disk took exactly 10 s. |
| 8113 | Messages came up to 4.6 s late just after a power cut. The lab puts 37 of the 40 waits down to the machine. |
| 8115 | Two newcomers read nothing for 8 s, until a stalling member answered again. A third first read after 3.6 s. The history was `invited`. |
| 8116 | Two joiners read nothing for 4.6 s while members stalled, under `invited`. After an empty disk, sends waited 23 s beyond a partition. |
| 8117 | A newcomer in a closed room showed messages up to 7 s late, while its resident was cut off. |
| 8120 | As 8112, and a newcomer showed messages 5 s late while its resident was cut off, under `invited`. |
| 8121 | Inconclusive, since one fault never took effect. |

### Changes to the audit

- `backlogs` and `may-serve` are new. In a trial with seed 2, the spool had about 200 events at five of seven kills. Neither `backlog-kept` nor `may-serve` has broken in any run.
- A trial with seed 1 broke `read-at-once` for a user whose join had lost in the reference's own state. That case is now excused. Both trials ran `69894343`.
- The self-test caught 52 of 52, and with the new checks 53 of 55. Its history had no four seconds without a fault, so two waits were never spoiled. They are now spoiled after the story's end, and the same history gives 55 of 55.
- `may_stay_hidden` is an exemption, and so less strict than none. Each run but those of `outage` was therefore also judged without it. It excused 13 of 137,565 messages, and changed no verdict.
- `true_times` changed one verdict in ten runs with wrong clocks: `flag`, the check that it was written for.

## What we learnt about the method

- A seed does not decide the timing, so a violation that does not recur on its seed says little. Each cause needs a test of the engine.
- On an overloaded machine the runs say nothing about waits, though stalls are not counted. They still show leaks, losses and wrong order.
- The checks were wrong several times, mostly where resolution put back a join that had lost. Each was corrected only after its history had been read, and the self-test had to catch what is spoiled for it.
- "It fits a limit" is a guess until the limit's words have been held against the record.
- `censors` showed a wrong answer in four runs of eight, and no other story in more than one. Play it on more seeds than the rest.

### The repeat

At `c188f5d9`, seed 8102 kept every promise in 17 of the 23 stories. The whole test suite ran beside it. No story showed a leak or a wrong state.

| stories | broken |
|---|---|
| `rewinds`, `upgrades`, `outage`, `outsiders` | Only waits, which were not traced. |
| `backdating` | `held` and `soft-failed`, as before. |
| `lost-disks` | Waits, and `scroll-order` for 12 pairs. That user had had seven stays. Their first page reached down to depth 648, and the second began at 667, with events that it had just fetched. Not traced in the code. |
