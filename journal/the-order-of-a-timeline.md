# A timeline has no message after one that is known to follow it

## The problem

Three users talk by turns while a fourth server is cut off, and one link heals six seconds after the others. That server's syncs gave the turns as 0 1 3 6 4 7 2 5 8.
After a rejoin, two users' talk from beside the join came as 1 3 5 7 0 2 4 6. Each sender's own order held, which is all that `order` promises, but answers came before their questions.

There were three causes:

- Messages that [pass a missing parent](never-kept-waiting.md) were shown in the order in which they had come, which is server by server.
- What came afterwards was tested only against its own sender's later messages.
- A message from beside our join is added with an assumed state, and nothing waits for its parents.

## Options

| | |
|---|---|
| Sort only the messages that are due in one turn | Each server's transaction has its own deadline, so 3 and 6 are due before 4 is. Not built. |
| Keep out whatever is shallower and older than a message behind a gap | It is right among honest servers. But one deep, postdated message with an invented parent would keep all honest ones out of the timeline. Not built. |
| The same, with that message's date cut down to the time at which we showed it | A member could still keep out every server whose clock is slow, and the engine would need a wall clock. Not built. |
| **Pass in the order of depth, and keep out what is proven or was asked for** | Chosen. |

A due message now takes along every waiting one that is shallower and no later. A false depth can only have those shown sooner. A message is then kept out of the timeline, and comes with a gap notice, in three cases:

1. Events that we hold lead to it from a row. [The order of history](the-order-of-history.md) already knew that, but only at the commit, so the parents of a skip are now noted at once.
2. We fetched it, and it is shallower and older than a message before which a scroll would stop. That ends with the gap, so after 20 s for an invented parent.
3. It is shallower and older than our join, and than a row that lacks a parent. No news is that old, so a liar gains nothing.

Changes of state and redactions stay in the timeline. They are never shown early, so any message may pass them, and a bot acts on them only there.

## What each part gains

| part | without it |
|---|---|
| the order of depth | 0 1 3 6 4 7 |
| case 1 | 2 and 5 come after 7 |
| case 2 | a fetched backlog that has gone to the shelf, and so lost its path, follows the news |
| case 3 | with three speakers beside our join, 0 comes after 2, since 1 has not come |

The first two rows were run, and the others are by reading.

## The cost, and what is left

A message that the timeline has passed used to follow in it, and now makes the sync `limited`, up to five seconds later. A client that never fills a gap misses it.
It is still shown early if its own parent never comes: we first thought to leave that to `display`, which would have hidden it for good.

A pushed message can still follow a descendant if an event between the two is missing just then. It is the same bytes as a message from beside that gap, whose place is the timeline.

## Messages that were in no timeline and no gap

A client that fills each `limited` sync's gap only as far as its last token missed messages that the server held. That had been seen in three large runs. We played each with seven real servers, five talkers, about 100 messages a second and such clients.

| the story | before | cause |
|---|---|---|
| Two newcomers stay partial while the busiest server is cut off, and are killed after the heal | 4 of 4 seeds, 23 to 85 messages | Backfill put that server's branch before the join, and owed its notice at the end of the log. |
| Four servers are cut off singly, and two newcomers join before and after the heal | 2 of 2 seeds, 123 and 132 | the same |
| A moderator who has left bans a newcomer under partial state, and full state overturns that | 2 of 6 variants, 1 and 352 | The gap began at the client's last token, but its timeline had ended at the ban. A notice should have covered that, and was given too soon. |

Our first eight runs showed nothing, since they counted only what was sent after the client's first sync. All that was lost had been sent before the join, and had come after it.
Our first test of the ban passed too, and we wrongly guessed that it took a second user of ours in the room. Such messages are marked as withheld, and the resync owes a notice as it passes them.
In a small room that comes in the commit which overturns the ban. In a busy one it came five commits sooner, and the banned user's sync passed over it.
So the gap no longer rests on a notice: if the user was out at their token, and their earlier join counts again, it begins at their departure.

The notice now names the row that backfill has added. So its gap also repeats the history between that row and the join, 2,000 rows at most, and reads past all rows since. Clients drop what they have.
To give only the noticed rows would take a list of them in each token.
