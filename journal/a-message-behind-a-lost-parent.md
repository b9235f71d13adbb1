# A message behind a lost parent, and a server that may have joined later

## The problem

History is shared. A message reaches one server, and then its sender's disk goes back, which destroys its parent. Another server's join has crossed the two, or lies behind the lost one.
That server is owed the message, and nobody gives it. About 5 of the simulator's 300 seeds failed for this, and each change to the server chose another five.

[A first cure](stricter-seeds.md#shared-history-behind-a-lost-parent) gave the message wherever history was shared at its latest known ancestor, and reopened a leak.

## No rule gives the content without that leak

Take two rooms with the same past, in which history is shared. In both, a moderator on the server A sends an event, and then a message that cites only that. A join from the server F crosses both.
The message alone reaches us, and A's disk goes back to before the first event.

| | the lost event | F |
|---|---|---|
| the first room | is a message | is owed the second message (`saved`) |
| the second room | sets the history visibility to `joined` | must never be given it |

1. The surviving messages differ only in their parent's hash, and so in their own hash and signature. A message's auth events never include the history visibility, and a server must reject one that cites it. Its depth is the same.
2. A hash says nothing of what was hashed, unless that can be guessed. An event has a signed time in milliseconds and a free text, so a failed guess proves nothing.
3. Every disk is otherwise the same in both rooms, A's included. So every request to every server gets the same answer, for ever.

So any rule does the same in both rooms. It either withholds in the first or leaks in the second. We withhold, since a disclosure cannot be withdrawn.
`nothing_but_its_hash_shows_whether_a_lost_parent_is_a_stricter_setting` plays both rooms.

## What else we weighed

| cure | why not |
|---|---|
| Give it once its own author has denied having the parent. | A denies it in both rooms. That shows only that the parent is destroyed, and not what it was. |
| Give it if its sender may not set the history visibility. | The lost event may be another server's, which only A had been given. |
| Give it once every moderator's server has denied the parent. | A moderator's server whose disk has gone back denies it too, and [may not know that](../docs/design.md#the-limits) (P7). It would take two lost disks where one does now, so the leak would be rarer, and the loss would stay wherever a moderator is dead. |
| Give it in an open room, where anybody may join. | The room is open only by what we hold. Both rooms above may be public. |
| Have the sender sign the history visibility into each message. | It would work between Wade servers, and never for a plain sender. It is a change of the event format, and costs every event some bytes. |
| Give a stripped copy. | It gives the parents, and never the content. Synapse would keep it blank even if the parent turned up. |

Where the room has built on such a message, the server that lacks it can also [resolve another state](simulator-sweeps.md#two-seeds-traced). That part can be mended, and is not yet.
The refusal could carry the stripped copy, whose ID proves its parents, and the asker could pass through it as through an event without a key. It would then neither store nor show it, and would go on seeking the whole one.

## What the simulator does now

It counts such a seed under a limit of its own, `SettingBehindLostParent`, and checks all else in it. That is a new excuse. It asks what `JoinBehindLostParent` asks: the event is a message,
one of its ancestors is destroyed on every disk, the server's join is not seen to follow that ancestor, and no surviving events lead from the message to the join.

The story stays an expected failure, `a_message_behind_a_lost_message_reaches_a_server_whose_join_has_crossed_it`, which no deal of the seeds moves.
