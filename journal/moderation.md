# A purged room is erased after a restart

## The problem

An operator could not list, suspend or deactivate a user, nor block or purge a room. Nearly all of that is a row and a check.
Purging is not. Nothing in Wade had ever removed a room: a dozen workers (delivery, gossip, repair, fetching, the index and others)
each hold a room's handle under its ID, and take it that an event which they were told of can be read.

## Options

None of the first two was built.

| | |
|---|---|
| Stop the room's writer, and have every worker let go | It needs no restart. But each worker gains a path that runs once a year, and one that is forgotten fails silently: after a rejoin it would still hold the old handle, and deliver nothing. |
| Keep the room, and delete its messages | The state and its auth chain stay, with all names and topics. In the largest room they are 400,000 events. |
| **Close it at once, and erase it after the next start** | At a start nobody holds the room yet. No worker changes. |

## The choice

1. The request has our users leave, and marks the room. Each user's leave is copied out of the room, in the form that a rejected invite
   already has. So their right to its history ends, and a client that syncs a month later still learns that it has left.
2. The next start deletes the few rows that go by the room's ID, before any room is loaded.
3. The rest goes by the room's number, which is never used again. It is deleted a thousand rows at a time while the server runs, and the room can
   be joined afresh meanwhile. `a_purge_forgets_no_table_that_has_rows_of_a_room` reads the schema, so that a new table is not missed.

The demo's room of 180,000 members was closed in 21 ms. After the restart the server was ready in 0.2 s and had erased the room in 7 s, which freed 31,241 of the
database's 31,665 pages. Meanwhile a client's write took 12 ms, and 60 ms at worst. That is one run on an overloaded machine.

### Smaller choices

- **The command line calls the admin API,** with a token from the data folder. Opening the database would need the server to be stopped,
  and a socket of its own would be a second API to keep in step.
- **Suspension lists what is allowed,** so an endpoint that is added later is closed to suspended users until somebody decides otherwise.
- **Redacting a user's messages reads the log backwards,** as far as their first membership. An index by sender would cost a write for each of
  300 events a second, and a spammer has usually just joined. For a member of long standing in a huge room it is slow, and has not been timed.

## Whether it still stands

Yes. It costs a restart, and any of our users' leaves that were not delivered by then are lost.

## Denying a server

The lists are applied where every request leaves and where every request is authenticated, so no endpoint can forget them. But a denied server's events also come through other members. Only the last option was built.

| | |
|---|---|
| Drop them | Everybody else's events cite them, so we would seek them for ever, and our state would differ from the room's. |
| Add the lists to each room's ACL | That decides who may push, and not whose events are shown. |
| Soft-fail them | It is decided once, so a list that is put right would not bring them back, nor hide earlier spam. |
| **Hold them, and treat their senders as ignored** | Syncs, history, search, threads and pushes already ask one type whom a user ignores. |

## Erasure

Synapse shows a latecomer an erased user's messages as empty husks. We leave them out, as an ignored user's are, since a search would otherwise still find a husk by its words, and a thread would count it.
Other servers need the husks for the graph, and get them. The erased are kept in memory, since every event that leaves is tested.

## Invites that a member pushes

An invite to a room that we are in can come in a transaction, past the rate of `/invite`. Refusing it there does nothing, since it comes back as an ancestor, and rejecting it would split the state.
So it counts, and the rate is applied where a user's rooms are listed, which both kinds of sync and the pushers share. It is by user, room and server, so a flood hides nobody else's invite.
