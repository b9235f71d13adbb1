# Unread counts are worked out when a user looks

## The problem

Each sync tells a user how many events in a room have notified them, by their own push rules. The busiest server of the Riverbend room has some
20,000 of its members, most of whom are away, and the room has 300 messages a second. Nothing on the path of one event may cost time in proportion to
the members. And a count must come right again when an event is redacted, or withdrawn at the end of partial state.

## Options

Both were built, and the first is in `cdc1988`.

1. **Count on write,** as Synapse does. Each event is evaluated for every local member, who gets a row if it notifies them. A sync counts rows.
   The experiment left out all that would only add to its cost: threads, redactions, withdrawals, and deleting the rows that have been read.
2. **Count on read.** Nothing happens when an event is stored. A user's sync or pusher evaluates the events since it last looked, and keeps the
   unread ones as a bitmap in memory.

In `wade-lab-sync crowd`, a hundred users follow a room with 20 messages a second for 15 s, while further members are away. These are single runs on
three cores of a busy machine.

| members who are away | counted | send to sync, p99 | syncs answered | the server's cores | its memory |
|---|---|---|---|---|---|
| 100 | on write | 232 ms | 26,100 | 0.74 | 121 MiB |
| 100 | **on read** | 33 ms | 30,000 | 0.55 | 82 MiB |
| 5,000 | on write | 866 ms | 7,950 | 0.96 | 386 MiB |
| 5,000 | **on read** | 32 ms | 30,000 | 0.63 | 213 MiB |

A member who had been away waited under 8 ms for their first sync either way.

## The choice

On read (`4c9c688`). A member who is away costs nothing, there is no table to keep right, and a withdrawal only makes us count again.

What is left is each active user times each event, so that step is kept small:
- An event is parsed once for all users. ruma's evaluator would flatten it and compile each pattern anew for each.
- The conditions that everybody's default rules share are decided once for each event, and a user compares bits (`077e706`).
- A message has a Bloom filter of its pairs of letters, which rules out nearly every user's name without a search. In a small run of the scenario `crowd` that took counting
  from 14% of the server's time to 10%.

## What failed

The unread events of ten thousand clients [outgrew their cache](the-index-of-changes.md#what-failed), and were evaluated
again and again. They are now kept as runs (`0098156`).

## Whether it still stands

Yes. A user who returns to a busy room is told of the last 10,000 events and of [the mentions before them](old-mentions.md), so a larger count is too low. After a restart each user's counts
are worked out again. So are those of a user who is dropped from the cache, which holds 256 MiB. A crowd that outgrows
it slows down twentyfold.
