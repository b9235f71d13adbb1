# Delayed events

A caller whose client crashed stayed in the call, since only the server can send their leave. Worse, a send with a delay was sent at once, which a user's trial showed.

| where a scheduled event is kept | why not, or why |
|---|---|
| In memory | A restart leaves every crashed caller in the call. |
| Signed, in the room's outbox | It would cite old parents, and be authorized by a state from before a ban. |
| **As a row that has only its sender's wish** | It is built and authorized when it is due, like any send. |

Only the last was built. Sending it and noting that are two commits, one the room's and one the table's. To note first would lose the event at a crash between them.
So it is sent first, under a transaction ID that is its `delay_id`, and the room takes a repeat for what it is. A test kills the server five times among forty events, and each is sent once.

- Each restart of a delay is a commit. That is one every few seconds for each caller, and they share commits.
- A restore [keeps those that are not due yet](bugs/a-restore-dropped-every-delayed-event.md).
- Joins, invites, knocks and aliases are refused. They need a handshake or a look-up, and their limits would be passed by.
- A new password drops the user's. We first missed that: a thief could schedule a hundred bans for the day after being locked out.
- We first asked for an access token on every path. The first call through a real LiveKit showed lk-jwt-service getting 401: on MSC4140's paths it has only the `delay_id`, and Synapse takes that for proof. A caller who dropped off stayed in the call for the whole delay.
  Our IDs were digests of the request, so that a repeat finds its event, and could be guessed. Each now ends in 128 random bits, and a repeat is found by the first half. A keyed digest would have needed a secret that all of a server's processes share.
