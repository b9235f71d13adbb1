# Auditing starved servers, and five new stories

A model that wrote none of the server played these runs and read the records, so every cause here is model-labelled.

## The problem

Five failures of [the audit](../lab/audit/README.md) had never been traced, and their records were gone. Nor did any story aim at what was about to change: the first screen,
a join through a server that has just turned full, a ban in a long gap, a ban without a key, and a flood of sends.

## What we tried

| | |
|---|---|
| Play the old seeds again, optimized | In seven runs only the waits came back. A seed does not decide the timing. |
| **Play them with all servers on one core** | The old runs had been unoptimized and overloaded, and this is like that. In six runs it gave a deadlock, the old `redacted`, and a first scroll out of order. |
| **Add stories** | `keyless` showed the known leak in three runs of five, and by an accident of its first draft a wrong state that had nothing to do with keys. `screens` showed the old `may-read`. |
| Scroll after each join in the old stories too | Not done. A scroll fetches history, so `held` would demand less. |

The servers now log at `debug` in such runs, and a broken run keeps their folders. Without those logs none of the causes below could have been found.

## The old failures

| run | again? | who was wrong |
|---|---|---|
| `partitions` 98011, `may-read` | in `screens` 110201 | Neither. In an open room a message was shown 6 s before its reader's kick came, which is [the price of reading at once](../docs/design.md#the-limits). The check makes no allowance, so that each case is read. |
| `partitions` 98011, `redacted` | on one core | The server. See below. |
| `crashes` 98014, a first scroll | in `outsiders` 110105 and `clubs` 110103 | The server. See below. |
| `lost-disks` 8102, five messages | no | Probably neither: a scroll from a place that was lost with a disk [is refused](../docs/disks.md), so that gap is never filled. This time one send waited 11 s after an empty disk. |
| `lost-disks` 97015 | another wait | The server. A resident that had been full for 10 s refused a join with 404, since one of the members whom it asked in a witness's place was cut off. |
| `rewinds` 97009 | the same kind | The server, as listed. After a lost disk, joins waited 5 to 12 s while one peer was silent. |

The last two seeds were recorded under both stories, so each was played under both.

## What the server did wrong

| run | what happened | |
|---|---|---|
| `partitions` 98011, on one core | A newcomer verified nothing for over ten minutes, with all threads idle. A transaction of one event, which is checked inline, got 200, and one of 50 hung. A scroll leaves its other requests unpolled while it uses the first answer. A fair semaphore hands such a future the next permit, and one core has only two. | Mended: `a_caller_that_is_left_unpolled_keeps_no_thread_from_the_next`. |
| `keyless` 110001 | Two servers of nine kept a wrong state, unflagged, since [a rejection behind a lost parent outlived a rejoin](bugs/a-rejection-behind-a-lost-parent-outlived-a-rejoin.md). | Mended. |
| `keyless` 110002, 110102, 110105 | A banned user read 147 messages, and a banned server was pushed ours. | [Mended](attested-changes.md), but for the next row. |
| `keyless` 110302, 110304, at `d26e8b04` | In the first, the ban kept its user out for 48 s. When the key came it counted, and 0.3 s later an interim state had the user joined again for 1.2 s. A scroll then gave them 80 messages. They had also read three in the first two seconds. In the second, a scroll gave seven just after the key came. | [Mended](attested-changes.md#when-the-key-comes), but for the messages that came before a witness was heard. |
| `partitions` 98011, on one core | An author's redaction crossed their ban. It was applied under partial state, and withdrawn at full state as having evaded the ban. So the text came back for good, on that server alone. | Mended in `6aad8381`, and not replayed. |
| `outsiders` 110105, `clubs` 110103 | A first scroll had member events before their ancestors. In the first, our last user had left, so peers refused the absence. The ancestors had come as news. By reading, the pass that sorts such history goes only over the gap's own rows. | [Mended](the-order-of-history.md#a-late-event-whose-parent-is-lost), by a test that shows that cause. |
| `lost-disks` 110103 | Two users joined at once through different residents. One got 403 for a join that was accepted and stayed. | One cause is mended in `246aa270`. Not replayed. |
| `partitions` 98011, `keyless` 110002, `liars` 110101 | A client of sliding sync never got 3 to 13 messages. In the first they had soft-failed and were shown 23 s later. It has no token at which to stop filling a gap, so it stops at a page that it knows, and they lay behind that. | [Mended](late-messages-in-sliding-sync.md). |
| `everything` 110101 | A server joined after the founder's death, with no notary. Its history lacked 12 messages and had 24 pairs out of order, beside events of the dead server's that it could not use. | One cause is [mended](bugs/history-ended-at-a-dead-moderators-changes.md), and [another stays](#replays-after-the-fixes). |
| `rewinds` 110103 | Three messages came redacted during a ban, and stayed so after the rejoin, though history was `shared`. Not traced in the code. | [Probably mended](redacted-copies.md): the search for content took the first refusal after a long absence for final. |
| `screens` 110103, 110202 | A scroll just after a user's join to a room that their server had been in skipped three messages, and a later one had them. Not traced. | Open. |
| `screens` 110104 | A user seemed out when the room turned full, and their client was never told that it had. | Mended: a user's return now says so. |
| `page-comes`, about one run in six | Just after a rejoin a page gets the 503 for [an unfetched absence](reading-across-an-absence.md), at times at once. Only a single event and a search wait for it. | Mended: the page waits, and is then empty. |
| `returns` 110201, 110202 | A user who was banned in a long gap of an open room read 4 and 20 pushed messages. In the first, that was 2 s before the witness was first read, and in the second their server was plain. | It is the price of reading at once. |

## What the audit did wrong

- `may-read` took a join that came back in resolution to count only once an event cited both branches. A server resolves its heads sooner (`screens` 110101). The join must still come back in the end.
- `sync-forwards` allows for an old join that comes back in resolution, but not if the slot was emptied in between (`upgrades` 110301). Synapse's code gives the same state. The check is unchanged.
- Two drafts of stories made a join cross the closing of its room, and lose as it must (`members-stay`).
- The draft of `screen-whole` did not allow for messages that a closed room withholds and a later sync gives.
- A patience of 180 s is too short for `held` on a server without extensions, which refuses its blank copies to everybody for five minutes. With 340 s it was still short once (`screens` 110201).

The self-test then caught 60 of 60. It was not run after the last change to `screen-whole`.

## Every run

The seeds were fixed before they were played, and only the old ones and `keyless` 110001 were played twice. The machine had 32 cores and a load of 12 to 370, so the runs say little about waits. A ¹ marks a run on one core.
Verdicts are those that the audit gave at the time. Of 77 runs, 30 kept every promise, 8 broke only a wait, and 39 broke more.

| build | seed | kept every promise | broke only a wait | broke more |
|---|---|---|---|---|
| `ad743d86` | old | `crashes` 98014, `crashes` 98014¹, `lost-disks` 97009, `rewinds` 97015 | `lost-disks` 8102, `lost-disks` 97015, `rewinds` 97009 | `partitions` 98011 (reaches-sync), `partitions` 98011¹ (never ended), `partitions` 98011¹ (join-let-in, page-comes, redacted) |
| `ad743d86` | 110001 | `returns`, `floods` |  | `screens` (held), `chains` (held), `keyless` (members-stay, reaches-sync, right-state, same-state, shown) |
| `ad743d86` | 110002 |  |  | `keyless` (may-serve, reaches-sync) |
| `ad743d86` | 110101 | `joins`, `censors`, `deaths`, `synapse`, `backlogs` | `keyless`, `clubs`, `restores`, `outsiders` | `returns` (members-stay), `screens` (may-read, screen-whole), `chains` (join-let-in), `everything` (scroll-order, shown), `liars` (reaches-sync) |
| `ad743d86` | 110102 | `returns`, `chains`, `clubs` |  | `keyless` (may-read), `screens` (screen-whole) |
| `ad743d86` | 110103 | `crashes` | `partitions` | `screens`¹ (screen-whole), `clubs`¹ (join-let-in, page-comes, scroll-order), `chains`¹ (screen-whole), `lost-disks` (join-let-in), `censors` (page-comes), `rewinds` (shown) |
| `ad743d86` | 110104 | `chains` |  | `clubs` (page-comes), `screens` (flag, page-comes) |
| `ad743d86` | 110105 | `joins`, `returns` |  | `partitions` (page-comes), `keyless` (may-read, may-serve), `outsiders` (scroll-order), `clubs` (descends) |
| `b58d6cb2` | 110201 |  |  | `joins` (page-comes) |
| `2d2a9649` | 110201 | `chains` |  |  |
| `2d2a9649` | 110202 | `chains` |  |  |
| a draft of `88d1b612` | 110201 |  |  | `screens` (held, may-read) |
| `3025c267` | 110201 |  |  | `returns` (may-read) |
| `3025c267` | 110202 |  |  | `returns` (may-read) |
| `3025c267` | 110203 | `returns` |  |  |
| `3025c267` | 110204 | `returns` |  |  |
| `8944d3fc` | 110201 |  |  | `upgrades` (join-let-in) |
| `8944d3fc` | 110202 |  |  | `screens` (join-let-in, page-comes, screen-whole) |
| `8944d3fc` | 110203 |  |  | `chains` (join-let-in) |
| `9c4e973e` | 110202 |  |  | `upgrades` (join-let-in, page-comes) |
| `d26e8b04` | 110001 |  |  | `keyless` (members-stay) |
| `d26e8b04` | 110301 | `keyless`, `clubs`, `screens`, `crashes`, `joins`, `partitions`, `chains` |  | `upgrades` (page-comes, sync-forwards), `lost-disks` (page-comes) |
| `d26e8b04` | 110302 |  |  | `keyless` (may-read) |
| `d26e8b04` | 110304 |  |  | `keyless` (may-read) |
| `d4c8aa0a` | 110301 | `floods` |  |  |

`descends` was a first message after a rejoin, which is listed. `join-let-in` was the 404 or the 403 above, or a timeout on one core or at a load of over 180. `upgrades` began with `ad743d86`. `keyless` 110001 was the first draft both times.

## On the merged build

Four stories ran on `15d05af8`, at a load of about 130. `keyless` 110401, `returns` 110401 and `upgrades` 110401 kept every promise.
The replay of `keyless` 110302 still broke `may-read`, by 5 reads in place of over 80. The one that the report shows came 1.6 s after the ban, which is [the price of an open room](attested-changes.md#when-the-key-comes).

## What stands in the way

- `d26e8b04` lacks ruling 23, the bound on waiting sends, the referral of joins and pacing. Those were played on their own branches, and together only in the four runs above. With the bound, `floods` met 2,537 refusals, and none of those messages was in the room.
- No story limits a link's rate in earnest, so pacing was not judged from outside.
- The deadlock needed as many unpolled futures as twice the cores, so no run on eight had shown it. Other semaphores may be held in the same way.

## Replays after the fixes

These ran once each, unoptimized, at a load of about 100. A seed does not decide the timing, so a run that is kept shows little.

| run | what it had shown | now |
|---|---|---|
| `partitions` 98011 | a sliding client's missed messages | kept every promise |
| `rewinds` 110103 | blank messages after a ban | broke only `join-in-3s` |
| `screens` 110104 | `flag`, `page-comes` | broke only `join-in-3s` and `read-at-once` |
| `upgrades` 110301 | `sync-forwards`, `page-comes` | kept those, and broke `join-in-3s` and [`may-read`](bugs/a-waiting-page-passed-its-readers-ban.md) |
| `outsiders` 110105 | a first scroll out of order | kept every promise |
| `everything` 110101 | history after the founder's death | still broke `shown`, by ten messages, and `scroll-order` in a first scroll, beside `join-in-3s` |

The ten had been sent under the dead founder's `shared`, which a living moderator had since made `invited`. A story on real servers showed why: the old setting has no key, so today's stands in for it.
That is ruling 32, and another cause than [the one that was mended](bugs/history-ended-at-a-dead-moderators-changes.md). The order of that first scroll was not traced, since the servers had not logged at `debug`.
An end-to-end test of the ten failed as expected, but took two minutes where the story took 22 s, and over one on the older build too. We did not find out why, so it was not kept.
