# Every whole run of the end-to-end tests, and what failed

One green run shows little about [tests that fail by chance](unsteady-tests.md). Ten clean runs in a row suggest that nine in ten pass, and 29 show it with 95% confidence. So each run is listed here.
A whole run has both stores, the stories and the tests against other programs.

| commit | how | tests | failed | causes |
|---|---|---|---|---|
| `74815e76` | 8 cores | 3,145 | 0 | |
| `e546351d` | CI | all | 2 | The spool's test and the flood's, both below |
| `e546351d` | 8 cores, 36 minutes | 3,423 | 0 | |
| `5f1ed377` | 8 cores, ended early for newer code | about 1,000 | 0 | |
| `ee9ea74d` | 8 cores, ended by mistake; then the new tests on four more | 107 and 581 | 0 | |
| `e15884bf` | CI, beside other builds | all | 7 | [Four causes](#the-first-run-of-the-merged-fixes), each of which showed in every run of its test |
| `cff28c8b` | CI, beside other tests at a load of up to 350 | all | 2 | A wait for Synapse, and a story that races a timer, both [below](#the-first-run-of-the-merged-fixes) |
| `3f5e842b` | CI, on a quiet machine, in 24:37 | all | 0 | |
| `3f5e842b` | CI, from a clean clone, in 26:54 | all | 0 | |
| `3f5e842b` | not whole: its 250 newest tests and most with a limit of 15 s, four times on 6 crowded cores | 1,968 | 0 | |
| `4fd0aac3`, `29ba7473` | 6 cores, each ended early for newer code | about 250 and 80 | 0 | |
| `132a6fb4` | 6 crowded cores, ended early; and its 31 new tests, eight times | about 1,150, and 480 | 2 | A race in the server, and a test that was being mended, both [below](#the-work-on-the-storm) |
| `aaec3858` | CI, beside builds, in 33:40 | all | 6 | The same race three times, the seeds, and two checks that fail in every run, all [below](#the-work-on-the-storm) |
| `e9c1c55b` | CI, on a quiet machine, in 26:56 | all | 0 | |

## Five that failed by chance

Each cause was proved by forcing it, and the forcing is kept as a test.

| test | cause | what was done | forced by |
|---|---|---|---|
| `a_server_that_has_filled_its_share_of_the_spool…` | The last event of a refused transaction may be kept, and shown once its parent is given up. It then waits for the rest, which the test never sent again. | The test sends it again, as a peer does, and checks its last event too. | `a_refused_event_that_has_been_shown_waits_only_until_its_transaction_comes_again` |
| `a_server_that_floods_a_room…` | The flood's 151 messages are shown at once, and `sees` read only a sync's last 100. | The harness asks for a full sync again at length. | `a_message_is_in_a_long_enough_timeline_though_a_flood_has_followed_it` |
| `two_lists_give…` | [A race in the server](bugs/a-late-parent-of-the-join-cost-a-whole-list.md), which an earlier mend of the test had hidden. | The server is mended, and the test holds nothing back. | `a_parent_of_the_join_that_comes_late_costs_no_list_of_its_own` |
| `leaving_in_the_middle_of_a_resync…` | [Two races in the server](bugs/a-join-or-leave-in-mid-request-brought-the-whole-list.md). | One view decides. | `a_server_that_comes_and_goes_while_it_asks_for_a_manifest_is_not_given_the_whole_list` |
| `a_user_whose_confirmed_join_is_set_aside_is_out_though…` | It has a limit of 12 s, and shared its cores. | It has its own, as have ten more tests with limits of 8 to 15 s. No limit changed. | nothing |

**The flood in CI.** Its output was cut before the panic. What is left shows a wait that ran out after 120 s, beside an idle server. With a pause of 3 s the test failed in just that way on both stores, and a review
had forced the same on `74815e76`. So nothing points to the newer code, though the output cannot rule it out.

**The server still shows an event that it has refused.** That event is kept as if we had fetched it, and a fetched one whose parent is lost is shown too. Its sender's earlier events then come late, with a gap in the sync.
Holding it back would need a second look when it is pushed again, in the engine's most delicate part, so that was left.

Each of the five then passed 100 runs, half on each store. They ran on four cores beside a whole run, the first four in four lanes, and without busy loops.

## The first run of the merged fixes

| test | failed | cause |
|---|---|---|
| `messages_go_on_behind_one_that_cites_many_old_parents…` | on both stores | A late change of state now owes a notice, and a timeline begins after it. The test now checks the timeline before the changes count, and afterwards scrolls back as a client does. |
| `presence_denies_no_shared_room_during_partial_state` | once | Its sync now rightly has no presence, and the story read that key only to print it. |
| `a_user_whose_ban_counts_only_at_home…` | on both stores | A server whose ban was only pending was refused on the routes that would have settled it. |
| `no_order_of_restores_on_postgresql…` | in both groups | A redacted message came back after a restore. The test is new. By reading, it is a race in the server. |

Notices are at least 5 s apart, so a test could pass only while it is quick. 58 tests that read a sync from an older token were therefore run on a build without that pause. Only the first of these four failed.

The scenario `smoke` broke `join` in that run, with 3.7 s. Its servers were short of a core for 92% of the time, and the host took none. Builds were running on its cores at the lowest priority,
which counts only within one session where the kernel has `sched_autogroup` on.
`wild-short` broke it too, for [a bug in the server](bugs/servers-that-a-resident-left-out-of-a-private-room-heard-late.md).

In the next run, of `cff28c8b`, `what_a_dead_server_told_only_wade_or_only_synapse_reaches_the_other` failed. Its first wait was for the last of 70 events, so it spanned our rounds of repair and all of Synapse's work.
Synapse took over 2 s for each on crowded cores, and was still going on after 120 s. The test now waits for them in order.

The story `a_join_through_a_second_resident_undoes_no_kick` failed in that run too. It needs a kick to be made, and to reach the second resident, within the second after which the joiner turns there.
The first resident's log shows a fork afterwards, so the second join had crossed the kick, which no joiner can know. The story raced a timer of the server. It now holds back the question to the second resident until that has the kick.

## The work on the storm

| test | cause | what was done |
|---|---|---|
| `an_owner_cannot_unsay_its_events…`, `badly_signed_nested_bodies…` | A new rule answers 503 and not 401 if the caller's key is merely late. It looked at the latest request for that key. If another had begun while the signature was checked, a wrong signature counted as a late key. | The last request that has ended decides: `a_later_request_does_not_change_what_the_last_has_shown_of_its_owner`. |
| `one_question_covers_every_supplied_state…` | Its new set-up released its witness, which also ended the counting. It failed in every run. | It releases only the transactions. |
| `a_server_is_given_nothing_while_its_ban_is_in_the_spool` | Found by reading. This expected failure needed a send and a request within the half second for which a lone event stays in the spool. With a pause of 1.5 s it failed on both stores. | An older event beside the ban keeps both there for 5 s, and the test has its own cores. It then passed with that pause. |
| `no_seed_breaks_a_promise` | Five seeds [aborted at a shutdown](bugs/a-shutdown-could-abort.md). Seed 240 showed an event twice. | The abort is mended, and those five pass. |
| `no_crate_has_a_cycle…` | New modules of two crates imported each other. | The cycles are gone. |
| The lab's test that each kind of fault has a scenario | The new fault `starve` is in neither `chaos` nor `failover`. | It is expected in `starved`. |

## What is still at risk

- About a dozen tests have a limit of 15 s and share their cores, most of them in `waiting::joins` and `joining::leaving`. None has been seen to fail, and those two modules passed eight runs on crowded cores.
- The harness gives up a wait after 120 s. Among the long tests, the longest single waits took 69 to 76 s, all for timers of the server. One more step of a back-off would fail them.
- `a_server_is_given_nothing_while_its_ban_is_in_the_spool` and `a_restored_server_asks_again_if_a_peers_connection_breaks` race timers of 5 and 10 s, on cores of their own.
- `sees` reads only timelines. An event that a notice of late messages cuts off is in none.
