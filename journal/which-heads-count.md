# An event from a server that is out of the room is no head

## The problem

We counted every accepted event without a descendant as a head, so that the state was a function of the events. But anybody can make an accepted event on parents
from when the room was public, and resolving that state into the present one [puts the members out](bugs/an-outsider-empties-a-closed-room.md).
Synapse is safe because it leaves out what soft-fails, and pays with a state that depends on the order of arrival.

## Options

They were compared in a model on Synapse's rules and resolution, in versions 11 and 12.

| | attacks that succeed, of 88 | honest histories that end in disagreement |
|---|---|---|
| All heads count (built, replaced) | 76 | none |
| Resolve all heads, and drop those whose senders are then out | 44: an outsider who joins twice is in | none |
| Replay from the create event, the most powerful first | 14 | none |
| Soft failure decides, as in Synapse | 4 | 117 of 8,000 |
| **Set aside what comes from a server that is out, and merge the rest** | 4 | 11 of 12,000 |

The four are a member's and a knocker's, which Matrix allows.

## The choice

An event is set aside if the current state does not allow it and has no joined user of its sender's server. It is held and passed on as a tip, and counts once an event that
counts descends from it. A head that fails the same test against the state without it is set aside too, so that it seldom matters which came first. That spares one which [another head has in its state](bugs/a-kick-after-a-gap-undid-what-its-target-had-done.md), across a gap. Where the order does matter,
whoever counts the event has a fork, and [merges](merging-forks.md) it.

These things keep little set aside:

- A tip that would change nothing is cited by our next event, or by a dummy event. That is every message which merely crossed its sender's ban. It is never a head meanwhile,
  since the next change of state could make it harmful.
- A tip counts once its server is in the room. A member could cite old parents anyway.
- So does one that the state allows and that follows a head. It came across a gap, and we were merely behind.
- So does one that the state allows, if it is our own, or its sender came in by the present join rule and from their present membership. Whatever kept it out has then lost in resolution.
- If a witness counts one that follows a head of ours, we look through it for branches from below our join, and merge those.

To be allowed again is not enough. Otherwise what was planted in a closed room would reset it when it is opened.
The one exception is [an unsigned third-party invite](bugs/an-allowed-third-party-invite-stayed-aside.md) in the name of a server in the room.

Under partial state a cited join is believed only of a server that the resident has listed. Re-authorization applies the test again, to the full state as it was at each row.

## What failed

**Testing one head at a time.** An outsider's second join passes where the first has lost, so a chain of three stood on the server that got it before the closing, and on
no other. That made 7 of 6,000 honest histories in the model end in disagreement. Now all the last events that another head does not let in are also tested together, and none of the 6,000 does.

**Merging away what changes nothing** did not lessen the disagreements by itself. It stays because it keeps the tips few, and gives a removed server an event that is deep enough for it to count.

**Settling the rest by power,** in the order of a replay, let four more attacks through and cured nothing more. Not built.

## Whether it still stands

Yes, with one defect. If two servers put each other out during a partition, and no third that is in both states counts both sides, each sets the other's events aside for good.
`two_servers_that_put_each_other_out_in_a_partition_end_with_one_state_or_flag_theirs` shows it. We now [flag that state](#the-flag).

We tried letting the lower user give way: a server was not outside if it had a moderator who had neither left nor been removed, and was not below whoever set the join rule. The two servers then agreed.
But anybody whom the levels merely name could enter a closed room by old parents, and an upgrade copies the levels with every name in them. A banned user could reset the state too, if their server had such a name.
Both are now among the attacks in `tests/outsiders/attacks.rs`. That was worse than the defect, so we took it out.

We also tried letting rank decide: a server gave up its heads for a branch that has it out, if that has the most powerful joined user by the levels that both have. The two servers then agreed.
But a user whom the levels name above every member took a closed room, by a join and a ban on old parents. So we took that out too, and
`an_outsider_who_outranks_every_member_does_not_take_a_closed_room_by_banning_them` keeps the attack.

### Why no rule mends that

In that story Bob closes the room. Ada, whom the power levels name above him, joins through a resident that then dies, and bans him. On real servers each then holds the closing, the join and the ban,
so this does break `converge`. Take three worlds.

1. Both are honest, and a partition heals.
2. Bob is honest. Ada has never been in the room, and learns of the closing. She signs the join and the ban on older parents, with older times, and sends them when the partition would have healed.
3. Ada is honest. Bob has been banned, and then signs the closing in the same way.

A join needs no resident's signature, a time is a claim, and a partition can last any time. So a liar can run an honest server on its side of the first world, and send just what that would. Then Bob's server
has the same input in the first two worlds, with every answer that it might ask for, and Ada's has the same in the first and the third. No other server answers in any of them.

If an outsider cannot change the state, then in the second world Bob stays joined, and in the third he stays banned. The second is among the attacks in the tests. So in the first he is joined on his server and banned on hers. That holds for any
rule and any extension of the protocol, and it does not help if one of them leaves, since a liar could then make an honest user leave. Only a third server can break the tie, and it does when it builds on one side.

## The flag

No rule can pick the true side, but a server can know that there may be another: it holds a tip from outside that would change its state. It says so by the interim flag.

| | |
|---|---|
| Flag while any tip is set aside (not built) | Each ban that crosses a message would flag the room until its next merge. |
| Flag those tips that were not found harmless for a merge (not built) | That test gives up on a costly resolution, so in a large room a harmless old tip would flag the state for good. |
| Resolve every tip with the heads at each change of state, whatever it costs (not built) | An outsider could keep a core busy for good with one event. |
| **Resolve at each change where that is cheap, and once in the background where it is not** | A costly tip keeps its first verdict until a restart. If its side goes on, that brings a new tip. |

The price is that an outsider can keep a closed room flagged, by the attack that the rule withstands. The flag asks nothing of clients, and the attack and the partition are the same events.
