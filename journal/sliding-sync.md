# Sliding sync is a window on the same sync

## The problem

Element X speaks only simplified sliding sync (MSC4186). It asks for the top of a room list, and expects the server to remember which rooms it has been sent.
It must get the same promises as `/sync`: no event twice, partial state flagged, and corrections passed on. Those took the simulator many
rounds to get right in `/sync`, where [an answer depends on nothing but the token](one-writer-and-sync.md).

## Options

None of the rivals was built.

| question | rejected | chosen |
|---|---|---|
| How is a room's entry made? | By code of its own, which would have to get partial state and withdrawals right a second time. | By the code of `/sync`, from the position at which that room was last sent. |
| Where is a connection kept? | In the database, as Synapse does. Every answer would then cost a commit. | In memory, within a bound. |
| What if it is forgotten? | Answer `M_UNKNOWN_POS`. The client starts over, and is never told of a room that it left or a device that changed meanwhile. | `pos` also carries an ordinary sync token. The rooms are sent afresh, marked `initial`, and all else goes on from the token, withdrawals included. |
| What if it is forgotten while a room outside its lists is owed a withdrawal (W91)? | Keep that on disk, at a commit for each such answer. Or repeat all of a room's withdrawals after each restart. | `pos` also carries the earliest position after which any room is owed one. It is absent nearly always. |
| What if `timeline_limit` grows? | Send the room as `initial`, with all its state again. | Send the longer timeline, flagged `unstable_expanded_timeline`, as Synapse does. |
| What if an answer is lost? | Keep only the latest state of the connection, and start over. | Keep two: the one that a request began with, and the one that it led to. |

## The choice

It came in `99447de`. A request that asks for all of a room's members gets the room when it is full, and any other gets it at once, flagged and without counts, as in `/sync`.

For a user in 500 rooms, on a busy machine, at the median of five requests:

| | time | answer |
|---|---|---|
| a first `/sync` | 125 ms | 1.3 MB |
| a first sliding sync of the top twenty | 4 ms | 20 kB |
| a sliding sync with no news | 0.5 ms | 107 bytes |

matrix-sdk, of which Element X is made, is run against it in `the_rust_sdk_joins_a_remote_room_and_speaks_before_its_state_is_here`.

## A restart

A forgotten connection repeated every room's timeline. `initial` makes that harmless to a client that obeys it, but we promise no repeats.

| | |
|---|---|
| Put the rooms into `pos`. | A thousand rooms do not fit in a URL. |
| Save each answer. | A commit for each message and device. |
| **Save the rooms when they change.** | A room that is up to date has no position of its own, so that is only when the window or the request changes. |

`pos` names the record by a fingerprint of its content. A connection keeps two, for a lost answer, and a device sixteen. If the record cannot be written or found, the rooms come afresh as before.

## A client that gives up its `pos`

It gets each room as `initial`, without the withdrawn event and without a redaction of it. That is no wrong answer. MSC4186 sets the flag "if the client should replace all room data with what is returned",
and a `/sync` without `since` is the same. We weighed repeating a room's withdrawals on each new connection. But a phone opens one for each push, and a new device would be told of events that it never had.

## Whether it still stands

Yes. Unlike `/sync`, each answer sorts all of the user's rooms, from memory, so its cost is not only that of what changed. Element X itself has not been tried, since it runs only on phones.
