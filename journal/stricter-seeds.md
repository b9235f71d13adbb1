# Making the simulator as strict as it was

## The problem

Between `9ad26035` and `74815e76` the seeds had become easier in three ways, which a reading of the changes showed.

- A server that flagged its state was not compared with the oracle at all, and its removed user could stay joined. One seed in 18 has such a server.
- Every seed with a death had `trust_witnesses`, which is no default. No seed drew `lost-keys`, `lost-parents` or `built-on`.
- A member could lack any message behind a lost parent that was not seen to follow its join, even under shared history.

## A flagged state

| option | verdict |
|---|---|
| Excuse the slots in which the server differs from the resolution of all that it holds. | That is every slot in which it could be wrong. |
| Excuse only the slots in which its disputed state is wrong. | Too harsh: a member that a lie has left out cannot set the topic either. |
| **Excuse those, and each whose event has one of theirs in its auth chain.** | Built. Wrong power levels put nearly everything in doubt, and rightly. |

A contested state needs no slots. It must be one that the oracle gives once events from outside the room are set aside.
Of the usual 300 seeds, 17 had a disputed state, 2 a contested one and 2 a lost key. None broke the new check.

## Deaths

`lost-keys`, `lost-parents`, `built-on` and the new `notary` are each drawn by one seed in twenty. With a notary no lost key excuses anything.
We had left it out because no member can be sure to outlive the others. It is now a server outside the room, which has met every member beforehand.

## Shared history behind a lost parent

With `lost-parents` drawn and that excuse narrowed, 4 of the usual 300 failed: a member lacked an honest message for good.

We built the obvious cure. The message went whole to any member if history was shared at its latest known ancestor, and we held no stricter setting that could lie between. All 300 seeds then passed.
But three tests of the engine failed, and they are right. In `a_message_behind_a_stricter_setting_that_we_lack_is_not_given_to_a_later_server` the lost parent *is* the stricter setting, and we hold the same bytes as if it were a message.
So the cure trades a loss for a leak that had been [mended](giving-on-a-guess.md), and we took it out again. The simulator would not have shown that leak, which `LostParent` excuses.

It stayed an open bug, `WithheldThoughShared`, and failed its seeds, until we had shown that [no cure can give the content](a-message-behind-a-lost-parent.md).

## Two seeds that were put down to the check

| seed at `74815e76` | fault | now |
|---|---|---|
| 107001772 | A dead server's knock that only the hostile member held was not taken for keyless, so the oracle knew no state without it. | Unchanged. To take it for keyless was not enough: the choice of the final state and the latecomer would each have needed an excuse too. So the seed still fails, for the known issue of a dead server's last events. |
| 107000952 | A message came in one commit with the join that had lost, and `LostJoin` is thought to want the join on the disk before. | Unchanged. The plot passes in 20 schedules on today's build, so that guess could not be tried. |

## What the usual seeds then met

Each change to the server deals them anew, so these are from several builds.

| seed | what happened | outcome |
|---|---|---|
| 64, 87, 89, 284, 294 | A member lacks a message behind a lost parent, as above. | open |
| 196 | A latecomer lacked a dead server's leave, which a witness's state had lacked. | It passes since [that witness is asked for the event](bugs/an-honest-witness-struck-a-dead-servers-join.md). |
| 219 | A moderator's redaction of a join crossed their kick, and every member voided it. A latecomer got both in its first screen, and applied it. The room had many heads, so we infer that some of the kick's ancestors were unfetched, and it could not tell that the two had crossed. | open, as `UnevenRedaction` |
| 219, at `e15884bf` | A moderator joined again, redacted a join and left. A member that was a minute behind took all three in one turn, among a hostile member's forks, and soft-failed the redaction since its sender was out at that moment. The others applied it. | Open, as `UnevenRedaction`. [A fix for a like story](bugs/a-redaction-stayed-if-its-sender-left-before-their-ban-came.md#a-stay-that-counted-only-after-it-had-ended) did not mend it, and why is not traced. |
