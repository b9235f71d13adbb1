# Messages do not wait long for a state

## The problem

An event cannot be authorized until the state before it is known, and in a busy room every later event soon descends
from the one that waits. So one event could stop a whole timeline, in three ways that looked unrelated:

- A member cites ten old parents. Every server that joined after them must ask a peer for ten states.
- A boundary event turns up just after the resync, and a witness is silent about it for 10 s.
- A partition heals, and each merging event waits for a resolution of thousands of conflicts.

We knew from reading the engine as an attacker, and then from tests. In
`messages_go_on_behind_one_that_cites_many_old_parents_and_changes_of_state_wait` the peer withholds the states, and no
later message was shown until the test gave up.

## Options

| | what it covers | |
|---|---|---|
| Assume a state for two more rounds after the resync (`31d66d7`) | only the second case, and only while the room is partial | built, and now deleted |
| Assume the current state for the waiting event | all three | not built: state changes would count on a guess, under a state that clients take for complete |
| Go back to partial state | all three | not built: any member could have every newcomer refuse `/members` at will |
| Show the messages, and let everything else wait | all three | built (`a2091b4`) |

## The choice

A message that has waited 700 ms for a state is *shown early* if its own auth events and the current state allow it. It
stays pending. It is no head, so nothing is built on it here, and it is authorized like any other event when the state
comes. If it then fails it is withdrawn, with the notice that partial state already needed. State changes and redactions
wait, and count only once authorized.

This is as strict as the soft-failure check, so a banned user gains nothing. What can be shown and then withdrawn is a
message from someone who may speak now, and might not at the place where they put it.

With the states withheld, later messages used to wait for as long as the peer did. Now they are 0.7 s late.

## What failed

The first rule was "a message waits a second, for whatever reason". It had to be changed five times.

- **A message must not pass a parent that is merely on its way.** After a partition the newest message arrives first,
  and its sender's earlier ones would all be too late for the sync timeline. So it waits longer for that, and
  [not for ever](never-kept-waiting.md).
- **But it may pass a parent whose key is being sought.** Witnesses are asked for a key only when its owner has been
  silent for 3 s, and in 8 of 30 seeds of `wild` a newcomer read nothing for about 4 s or more. The one that we traced had this
  cause. That server's later messages need the key too, so they cannot overtake.
- **A new member's first message fails the current state,** since the join is waiting too. So the join may stand in for
  the membership, if the current state allows it.
- **Then a user who had left could speak,** by citing their old join as a parent: it was fetched, and so was waiting. The
  simulator found that in a third of its seeds with forgeries. The join must replace the membership that we have.
- **A message whose state nobody ever supplies** used to be withdrawn when the room turned full. It now stays, on the same
  terms. Otherwise it would be withdrawn, and shown again 700 ms later.

## A ban that has not reached us

A missing ancestor may be a reader's ban, or a stricter setting. Until it comes, the room looks exactly like one in which it is a harmless message
(`outside_an_open_room_a_message_waits_for_its_state_even_if_we_have_one_user`, and the same story with a message in the ban's place). So a server that cannot reach whoever has it must either show
too much in the first room or stop the timeline in the second, and ruling 4 chooses. No rule keeps both promises. These would only move the line, and were not built:

| | why not |
|---|---|
| Pass nothing in a room that is closed, or whose history is not shared | Any late event would stop such a room for up to a minute, and a hostile member could for eight. A kick from a public room would still be missed. |
| Take the state from a peer at once, and not after a minute | Every backlog would be bridged on a peer's word at dozens of places, and a wrong state is the worse bug. |
| Ask the pusher which member events its state has, and use that only to hold messages back | It takes a whole `/state_ids` for each missing parent, and an ID that we lack may be a ban or an older membership. Without an answer the choice is the same. |

A member who invents a parent can also have a false state told for it. To keep the limit on readers after that would hide every true gap's messages from those who joined within it.
So [the messages' own dates decide](bugs/a-false-state-opened-messages-to-later-members.md).

## Whether it still stands

Yes. It has two prices. A state change that its sender's own later message has passed is left out of the sync timeline,
and comes in the state. And a user of ours who was kicked on the waiting branch goes on reading until that is known. Where history is
not shared, [more is asked of a reader](bugs/early-messages-ignored-history-visibility.md).
