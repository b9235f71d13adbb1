# Attacking each cure once

Rulings 16 to 25 were built together with their tests, so the tests share the cures' blind spots. A model that had written none of it then tried to break each
[family's](the-wrong-answers.md) cure at `ff0458ab`, and read every test whose expectation had changed.

## The families

| family | tried | result |
|---|---|---|
| A, who reads | A mere member tells a state without a ban that we lack, in an open room (W195). | Held, also after a restart (`tests::false_words`). |
| | The lone newcomer after a lost disk: partial state omits our other user, for whose sake peers go on sending. | She reads past a ban that has not reached us, until it has. That is the stated price, but "the giver's own check was about them" is then untrue. |
| | A resident and a moderator's server agree on a false state. | By reading: it opens the room until an honest witness is heard, as [we chose](checking-has-an-end.md). |
| B, gaps | A witness omits a ban that we lack. | It opens messages (P4), which close when the gap is filled. |
| | A witness omits a stricter setting that we hold, before an event that cites our only head. | **Broke.** All later events inherited the told state, and no other witness was asked. |
| | 1,509 random rooms without forks or liars, of which we miss a quarter (`tests::told_gaps`). | **Broke** in 3. The guard on told states cut a true one, such as an unban by a moderator who was demoted in the same gap. In one, a kicked server was given messages. |
| C, rejoins | 509 random rooms with racing levels and join rules, and a template from a resident that has everything. | None was called stale. |
| | A made-up join that cites one true event, in a private room that we had left. | **Broke twice, mended.** See below. |
| D, heads | The same random rooms as for B (W71). | **Broke** in 4 of 309, mended. A head from before the gap was set aside, counted again when its sender returned, and was then compared only with the bridge. |
| | A resident without power denies our join in each of three ways (W63). | Held. |
| | The changes behind a head from outside (W78). | Read only. Nothing found. |
| E, pages | A first scroll in 4,809 random rooms with wrong clocks (W99). | Held. |
| | A scroll from an old event while the resident is out of reach, and another member lacks the history. | **Broke, mended.** History ended there. |
| | A banned user's backdated message, asked for by its ID. | By reading: it is shown if a member serves it and we had not held it back. Our join may descend from it, so that is P2. |
| F, redacted levels | A witness lists levels that fail by a kept field, or by an intact copy, which may also come later. | Held. |
| G, lost disks | The audit's stories on new seeds. | See [the audit's runs](the-audits-runs.md). |
| H, what comes back | A redaction, then a rejoin, a backdated demotion and an intact copy. | Held. |
| | A message that evades a ban or a kick, whose sender is let in again: under full or partial state, with us in the room or out. | **Broke** in two of eight, mended. It stayed shown if we left under partial state. A later full state now has that stay's own state fetched, but only if it has such a message, since that can cost tens of megabytes. |

Honest life worked: private and restricted rooms on Synapse, with history for `joined` members, an outage of ours, a third server's death and a kick (`interop::private_rooms`).
An admin changed the levels 53 ms after joining through Synapse, although none are signed until the witnesses are heard. A member that fills its share of the spool is refused, and holds up nobody.

## Seals and history

A seal kept the true state out of a made-up one only where states are inherited from parents in the graph. Two other paths work a state out from stored events: the check of a short history, and backfill.
Both resolved the made-up past with the true one. The first gave the made-up members the room's name and members after 30 s, and the second put them into rows whose state `/context` gives.

| option | |
|---|---|
| Treat the unproven events as doubtful. | By reading, it is not enough: the state at the true parent follows from proven events alone, and is then merged. |
| Use no history while any seal stands. | It would also stop history from correcting a lying resident, where all events are proven and anybody could have made that fork. |
| **Use no sealed history while a seal stands and we hold an unproven event.** | An honest return to a private room with a dead server then takes states from its witnesses, until the seal lifts. |

## The tests that had changed

| change | verdict |
|---|---|
| Two tests of false denials let our user leave. | It stands, since that resident could kick them. The old demand is made again of a resident without power. |
| Three floods moved to a depth of 100. | They still fill the pending quota. Nothing filled the spool's, and a new test does. |
| W45 waits 120 s, not 5. | It stands. The 5 s only shortened an expected failure, and its neighbours have the usual timeout. |
| W99 keeps one seed of 4,500. | The old test stopped at its third. All have now been played, and `WADE_SEEDS` plays any others. |
| The simulator excuses leaks that fall under a limit. | Too widely: one lie excused a server for the rest of a seed, and a room that had once been public passed for open. |
| CI's stages run side by side. | No test or scenario was dropped. |

## The failures under load

| test | cause |
|---|---|
| Paging from an old event missed 140 messages. | The bug under E: the resident took over 5 s for a page, and the other member denied it. |
| Plain peers were pushed an event twice, beside a delegate. | By reading: an origin pushes by itself when its delegate takes over 3 s. Peers ignore a repeat. The tests stand. |
| A bridge did not get exactly 11,000 receipts in two minutes. | By reading: they take 110 transactions, each with its own commit. A receipt that is stored during a round can also be sent twice, which changes nothing. |

Complement lost one of its 56 tests of faster joins, to the reminder of our devices after a start. In mid-resync that now waits 30 s.
