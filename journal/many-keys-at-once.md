# Many keys at once

## The problem

Whoever first speaks in an encrypted room queries, claims and sends for every device in it. We went user by user: two queries each for `/keys/query`, a
commit each for `/keys/claim`, and a query each for `/sendToDevice`. On PostgreSQL the first two were four and six times as slow as Synapse.
Creating rooms had the same habit: one at a time, each with its own commit, under one lock.

## Options

Only the last was built.

1. **Pipelining,** which `query_each` had already. It saves the round trips, but each statement is still bound, started and answered by itself. A claim has three changes for each device.
2. **Arrays and `unnest`.** SQLite has neither, so each statement would be written twice.
3. **A cache of keys.** It helps only the query, and must follow every change of a device.
4. **The backend sends the lists in groups** of 64 and of 8, so that a statement has three forms to prepare.

## The choice

- Any query for many lists becomes `VALUES` and a `LATERAL` subquery. Its text stays as it is, so every caller of `query_each` has this.
- A change is written over one row of `VALUES`, which SQLite runs for each row and PostgreSQL is given 64 of. Rows of one statement do not see each other,
  so the types allow one message or one claimed key for each device.
- A claim takes the locks of 256 users, in one order, and makes one commit. No key is given before that is on disk.
- A device's key is parsed once for an answer. It was parsed again to add the device's name.
- Rooms that are created at once reserve a number and an ID under a lock, and share the rest. The lowest free number is taken, so that creations which fail use none up.
  After a commit that failed, the rooms are loaded again only while no other is half added.
- A change of name reads once for each room, and the next room does not wait until the last one's note is removed.
- Changes of device lists are announced 32 users at a time. With a commit for each, a profile showed changes of devices still reaching syncs minutes after 18,000 users had registered. This last change has not been timed.

The server and its database had two cores of a machine whose load was 100 to 150. These are single runs at different times, and the earlier ones had less priority
over that load. So the CPU, in brackets, says more than the time does. Times are medians in milliseconds, and the changes were not timed apart.

| | SQLite, before | after | PostgreSQL, before | after | Synapse 1.163 |
|---|---|---|---|---|---|
| `/keys/query`, 1,000 users | 31 (27) | 14 (20) | 341 (304) | 28 (44) | 81 (73) |
| `/keys/claim` | 767 (351) | 42 (51) | 1,505 (1,082) | 97 (123) | 226 (126) |
| `/sendToDevice` | 50 (47) | 41 (43) | 154 (168) | 54 (75) | 148 (153) |
| a push to them all, which did not change | 212 (270) | 276 (347) | 363 (758) | 251 (588) | 7,168 (10,226) |
| a new name in 500 rooms | 788 (670) | 724 (601) | 3,092 (2,047) | 1,584 (1,920) | |
| rooms created in a second, by 16 clients | 158 (3.6) | 408 (2.8) | 85 (8.2) | 242 (5.9) | |
| a first sync of 1,000 rooms, which did not change | 735 (420) | 342 (431) | 968 (1,347) | 504 (1,093) | |

The two rows that did not change show how much is noise: up to twofold in time, and 30% in CPU. So the change of name has no gain that was shown.

## What failed

The changes were first written without casts. They ran, since a parameter has the type of its value, but the test that prepares every statement without values refused them.

## Whether it still stands

Yes. Sends were profiled and left alone: no part had over a fifth of the CPU, and sixteen clients mostly wait for the disk.
A change of name is still answered only when its rooms have it, or after five seconds.
