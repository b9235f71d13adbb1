# What testers found in 0.2.0

The work since `74815e76` had been tested only by its authors. Three testers each had `e546351d` for an hour, with the promises and the known bugs.
Others then had half an hour with a group of fixes. A *find* is a script that breaks a promise on the real program, repeats, and passes without its trigger.

## The finds

| part | finds | what became of them |
|---|---|---|
| the core | 3 | Two were in bans that redact, [which are taken out](bugs/a-redacting-ban-that-lost-blanked-its-target.md). [Replaced state was shown across an absence](bugs/replaced-state-was-shown-across-an-absence.md). |
| clients and bridges | 12 | Six were in bans that redact. The others are mended: [presence](bugs/presence-reached-a-stranger-through-a-partial-room.md), [a thread's count](bugs/a-thread-counted-replies-that-crossed-a-join.md), [a browser's moderators](bugs/a-browser-got-neither-members-nor-moderators.md), and [three in following an upgrade](bugs/following-an-upgrade-had-three-holes.md). |
| the operator's tools | 10 | Five were in the export of a whole server, [which is taken out](exporting.md). [An imported room expired](bugs/an-imported-room-expired-at-once.md), [a standby kept its old settings](bugs/a-standby-took-over-with-its-old-settings.md) in two ways, and [a move brought back rooms that were left](bugs/a-move-brought-back-rooms-that-were-left.md). An export has the text of a redacted invite by email, which authorization needs, so its page says so. |
| the first fixes | 5 | Three were caused by a fix, wholly or in part, and two were left by one. All are mended: [a state redaction](bugs/a-redaction-stayed-if-its-sender-left-before-their-ban-came.md), [an invitee's preview](bugs/a-made-up-invite-opened-a-private-summary.md), [strangers' requests](bugs/a-stranger-asking-about-a-space-stalled-all-rooms.md), [walks of spaces](bugs/old-walks-crowded-out-new-ones.md) and [an admin's level](bugs/make-admin-gave-too-little-to-upgrade.md). |
| [the gate](one-gate.md), and [places in history](places-in-history.md) | 8 | Five were caused by the fixes. Six are mended. A server whose ban was pending was given later events, and was not sent the receipts that it missed, which [is mended since](bugs/a-pending-ban-kept-nothing-from-its-server.md). |
| [being behind](being-behind.md) | 10 | Four were caused by the fixes. [Eight are mended](bugs/the-first-wait-for-a-backlog-had-holes.md). A member could [hold up changes through a witness](bugs/a-member-held-up-changes-through-a-witness.md), which is mended since. A backlog that only a member gives [makes changes wait only after a start](bugs/a-members-backlog-made-nothing-wait.md). |
| [the order of a restore](one-order-for-a-restore.md) | 10 | Seven were caused by the fixes. [All those are mended or undone](bugs/what-the-new-order-of-a-restore-broke.md). One older bug is mended, and two are known issues. |
| the work on the storm and the window | 4 | Two were caused by a merge of crossed settings, [which is taken out](bugs/a-stricter-setting-replaced-an-unseen-one.md), and a third is the bug that it was to mend. A restore lost to-device messages, which is mended. Two lesser faults of a hold on a plain server are known issues. Forged passes, lying witnesses and floods against the prompt threads were not tried. |

## What we learned

Thirteen of the first 25 finds lay in two features that no release had. Each had been built beside the engine's rules, as a second way to hide a message and a second way to move a server.
Mending them case by case would have kept both ways, so both went.

The fixes had more finds than the code that they mended: 33 in two hours, of which they had caused 19, though each had a test that failed without it. The mending of those finds has had no tester.

## Leads that nobody has traced

None of these has a script that repeats it. The first three are from runs under load with faults.

- A kicked user stayed joined at home, unflagged, for all 55 s that were watched. The room was private, she had just rejoined, and her server lacked the kicker's key. Eight directed variants held. [Such a change is now flagged](being-behind.md), and the run was not repeated.
- A rejoined server's scroll lacked 22 messages of shared history, 33 s after the last fault. It had first joined without two moderators' keys. Twelve directed variants held.
- The interim flag stood on 17 servers of one room for all 90 s that were watched. The reason was not logged.
- After a denial is lifted by SIGHUP, that server's messages from meanwhile are in `/messages`, and no sync has them or is `limited`. That happened three times in three.
- A first screen skips a redaction whose key is lacking, without `incomplete`.
- After a restore and a kill, a client with a lost token lacked one redaction that `/messages` has.
- When PostgreSQL lost commits while both processes ran, the standby won the lease, and a lost logout, deactivation and quarantine were not redone.
- The only witness died in the middle of a backlog, and the flag was still up after 847 s. It should end after ten minutes.

These come from reading the fixes:

- One dead member and one lost event in an absence may keep older history closed for good.
- `is_out_across_a_gap` may sign a leave for a user whose kick was overturned.
- `lost_link` picks either name if one person is linked to two that were lost.

## Leads for leaks, from the review before

| lead | outcome |
|---|---|
| An upgrade copies a stripped ACL as none, and leaves out the policy. | [Real, and mended](bugs/an-upgrade-dropped-what-did-not-count-yet.md). It also dropped the bans that did not count yet. |
| A user with an attested ban can upgrade the room. | Not so: `no_route_serves_a_user_whose_ban_is_attested` walks that route. |
| A purge leaves state keys in the ledger. | Real, and a known issue. To drop those entries would make the ledger look incomplete beside every older backup. |
| `prev_content` shows what an absence withholds. | [Mended earlier](bugs/replaced-state-was-shown-across-an-absence.md). |
| A later restore undoes `--undo-removals`. | [Mended earlier](bugs/a-restoring-command-used-up-its-choices.md). |
| A restore makes the first admin's token valid again. | By reading, the ledger redoes its use. Without the ledger it takes a copy from before the first admin, which needs the token again. |
| The holes beside an attested ban stand beside a disputed or a rejected one too. | By reading, all kinds make the same hold. Only unit tests have those two. |
| A reader's rights are stale after a wait. Content recovery fetches text that was redacted in its giver's absence. | Not traced. |
