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
| `proxies` | `scroll-order` | A first scroll had its user's ban before 16 of that ban's ancestors. Not traced. |
| `rewinds` | `join-let-in`, and waits | The clock was three hours back, and a second user rejoined under partial state. That state omitted their leave, so the join was dated before the leave, and lost to it. Their next try, 4 s later, succeeded. Open. |
| `everything` | `shown`, and a wait | After a partition one server soft-failed a join and its user's message, while a change of the join rule from an old fork counted. We took that for P1. But nobody removed that user, their join loses to no single branch beside it, and they were joined in the end, so the message should have come back. Not traced. |

Earlier failures were played again, with the same patience.

| story | build | |
|---|---|---|
| `backdating` 6103 | `e82b1ed2` | `held`, for three events |
| `backdating` 6101, 6103 | with [the cure](spreading-events.md#a-tip-from-before-our-join) | `held` is kept. Both break `soft-failed` (P2), and 6101 broke `page-comes`, which was not yet mended. |
| `everything` 5101 | `e82b1ed2` | only a wait |
| `liars` 6103 | `e82b1ed2` | a wait, and `shown` for three messages behind an invented parent. They got their verdicts after their reader had left, which fits P8. |

## What we learnt about the method

- A seed does not decide the timing, so a violation that does not recur on its seed says little. Each cause needs a test of the engine.
- On an overloaded machine the runs say nothing about waits, though stalls are not counted. They still show leaks, losses and wrong order.
- The checks were wrong several times, mostly where resolution put back a join that had lost. Each was corrected only after its history had been read, and the self-test had to catch what is spoiled for it.
