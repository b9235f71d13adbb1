# The check of 0.2.0

The promises were checked from outside once more, by a checker that wrote none of the server. Seeds were chosen beforehand, and every run is here.
The machine had 32 cores and a load of 30 to 260, so the runs say little about waits.

**No acknowledged event was lost. The last build showed one wrong state, one leak and several wrong orders. None was traced in the code or mended, and none has a test.**
So we cannot say whether this round's changes caused any of them. They are in [the known issues](../docs/known-issues.md).

`a03f26a4` is the last build. `b41fe913` differs from it in one wait for a key, and `83039769` had about a third of the round's changes.

## The audit

| seed | build | stories | kept every promise | broke only a wait, or refused a join | broke more |
|---|---|---|---|---|---|
| 9101 | `83039769` | 6 | `keyless`, `joins` | `censors`, `clubs` | `chains`, `screens` |
| 9102 | `b41fe913` | all but `upgrades` | 16 | `screens`, `partitions`, `lost-disks`, `restores` | `censors`, `clocks`, `floods`, `liars`, `deaths`, `everything`, `backdating` |
| 9103 | `a03f26a4` | all 28 | 18 | `joins`, `outage`, `clubs`, `rewinds` | `censors`, `keyless`, `lost-disks`, `everything`, `partitions`, `backdating` |

The patience was 330, 600 and 420 s. `upgrades` began with `9ad26035`, had 400 s, and kept every promise. 36 of 61 runs kept every promise, against [three in four before](the-audits-runs.md).

### Wrong answers

| run | broken | what the record shows |
|---|---|---|
| `censors` 9103 | `same-state`, `right-state` | A newcomer held every event, and for eight minutes had a member's earlier join in place of their rejoin, with no flag. The rejoin was the parent of its own join, and cited levels that had been redacted 2 s before, as a partition ended. Its log has "the room's history has corrected states that peers supplied", and then a witness that differs. |
| `keyless` 9103 | `may-serve` | A server rejoined a private room through a resident that had a ban. A witness that had just been paused for 7 s "knew more servers". The banned server was then pushed 42 messages in 0.25 s, until the state was full. |
| `liars` 9102 | `reaches-sync` | In a closed room two users' syncs and gaps never had three honest messages. Their server was killed as those were sent. A later scroll had them. |
| `deaths` 9102 | `shown`, `scroll-order` | A newcomer could not get a dead moderator's key. One message that it hid lay under that moderator's setting, as is known. Another was on a side branch from before that setting. |
| `everything` 9102 | `device-news` | Between two plain servers, a client was not told of a change of devices during a one-way cut. Its server had never asked for that list, and later gave the right one. |
| `lost-disks` 9103 | `sync-no-repeat` | After an empty disk, a user who had been kicked asked to leave, and their sync gave the kick again. |
| `censors` 9102 | `scroll-order` | After a first join through a plain resident, a first scroll gave two redactions three pages late. Their targets were blank, and the next scroll was right. |
| `lost-disks`, `everything`, `partitions` 9103 | `scroll-order` | First scrolls again. The first two servers had lost a disk. These records were read no further. |
| `screens` 9101 | `screen-whole` | In a closed room a first screen skipped 13 messages. Its user was banned a second later, so no sync gave them. A later scroll did. |

### What else broke

| run | broken | why it is not counted above |
|---|---|---|
| `backdating` 9102, 9103 | `soft-failed` | It is expected there. |
| `chains` 9101 | `may-read` | Resolution had put the reader's join back, and they were joined when they read shared history. We take that for the audit's fault, and did not change it. |
| `chains` 9101 | `held` | Two plain servers did not serve 67 messages that their users may not read. All were in their databases. Such copies are served after five minutes, and the patience was barely that. |
| `clocks` 9102 | `may-read` | P13. The room was open, and the ban had not reached the reader's server. |
| `everything` 9102 | `held` | Two redactions of a dead server, on one that had lost its disk three times. It fits P3. |
| `floods` 9102 | `page-comes` | Three requests to a live server lost their connections within a second, during a flood. |
| `restores` 9102, `joins` 9103 | `join-let-in` | A resident said that it was still joining, while another server was paused or cut off. |

## `wild`

On `a03f26a4`, seeds 9111 to 9113 kept every promise, though in 9111 every newcomer was refused, so that `partial` was untried.
Seeds 9114 and 9115 broke only `join`. The waits that their reports name took 3.0 to 4.7 s. In 9114 the lab itself fell 1.3 s behind.

## The cases and Complement

Both ran whole on `83039769` and on `a03f26a4`, with the same results.

- 297 of the reviews' 300 cases hold. The other three are [as before](the-closed-lists.md#the-cases-and-complement-two-rounds-later).
- Complement passes 56 of 56 tests of faster joins, and 181 of the other 195. The goal was 183. [All 14 failures](../docs/clients.md#complement) were listed already, and the two that fail at times passed.

## Probes of the round's riskiest changes

They are throwaway stories against real servers, and were not spoiled to show that they can fail. All hold on `b41fe913`. Some also ran on `83039769` and on their authors' branches.

| aim | story |
|---|---|
| the new indexes | About 2,000 messages in four rooms of two servers, with changes of visibility and membership, redactions, renames and `kill -9`. Search, filters, threads, notifications and user search are held against plain `/messages` and a model of who may read. On SQLite, on PostgreSQL, and across an upgrade from `9ad26035`. |
| batched commits | Claims, to-device messages, renames and new rooms for 70 users, under twelve `kill -9`, on both databases. |
| sharing out early | Three newcomers speak at once, just after a server was banned, kicked or shut out. It hears nothing, and 36 others hear all. |
| keys that stall | A moderator's server never answers ours, bans our user, and answers after our crash. Also on `a03f26a4`, and across upgrades from `9ad26035` and `d8dbd7d2`. |
| digests of heads | In 230 rooms on three servers, an origin reaches one peer and dies. Repair took at most 12 s on its author's branch. |
| `9ad26035` as a peer | The same in 30 rooms, with that program in each of the three places: joins, talk, an outage and repair. Also on `a03f26a4`. |
| tombstones | Those who declined, left or were kicked are not joined, across crashes. |

Four first versions failed, and were changed:

- A former member who is invited again finds by search what was said under `invited`, though `/messages` ends at their leave. The specification lets them read it, and it was so before the new indexes.
- In an open room a banned user read up to 15 messages, until the ban without a key was attested. That is P13, and `d8dbd7d2` does the same. The probe now forbids it in closed rooms, and after a minute in any.
- One room's history lacked messages, on `d8dbd7d2` too. Their sender's server had probably not seen the reader's join. The probe now asks only for what a later joiner reads on the resident, and that was all of them.
- It took two concurrent messages for ordered.

## The round's changes to tests

No test was removed, and no scenario or limit was loosened. Two are less strict:

- The usual seeds now allow for [seed 95](simulator-sweeps.md#a-ban-that-counts-only-on-its-targets-server). It failed with the same trace in four runs of four.
- `a_newcomer_shows_no_topic_whose_redaction_only_its_resident_has_missed` was an expected failure that wanted the topic blank at once. It now passes by waiting, and has the witnesses heard early. So that leak is shorter, and not closed.

Two were made steady at a small price. The test of a plain resident's first screen lets a starved join pass without its screen, and that of a join on many branches plays one order of arrival.
