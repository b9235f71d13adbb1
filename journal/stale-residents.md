# What a newcomer cannot know of a removal

## The problem

A newcomer's users speak at once, to every server that the resident listed. If the resident lacks a server's ban, that server gets their messages. And our own user reads a message that follows their ban, if the ban has not reached us.
Four tests in `stale_residents.rs` and `our_user_reads_nothing_that_follows_a_ban_which_has_not_reached_us` are expected to fail for that. This page argues which parts can be mended. A second reader has confirmed the argument for a ban that nobody in reach knows. The rest could be mended, so those tests stay known issues.

## What is mended

- A resident or a witness that knows of the ban [leaves its server out](bugs/a-resident-listed-a-server-whose-ban-it-held.md), even if it cannot count it.
- In a room that is not open, the first message [waits for the Wade witnesses' lists](bugs/a-newcomer-sent-to-a-banned-server-on-a-stale-list.md).
- Once the ban has reached us it holds [its server](bugs/a-pending-ban-kept-nothing-from-its-server.md) or our user, even if it waits for a parent or for [its sender's promotion](bugs/a-ban-by-a-new-moderator-held-nobody.md).

## No fix is possible for a ban that nobody in reach knows

Take two histories. In the first, a moderator's server M has banned the server S, and is cut off from all others before it can tell any. In the second, M is simply dead, and there is no ban.
The newcomer, its resident and every server that they can reach get the same bytes in both. The promise of a join demands that S hears the newcomer within 3 s in the second, since only the joiner and one resident need be up.
So S hears it in the first too. The same holds if M is merely slower than the 3 s leave time for, and whether the room is open or not. The tests give the newcomer just this view.

Any server has this race with a ban in flight, and the specification allows the outcome: the state before such a message has S in the room.
To wait for every witness would end it, and then one dead moderator's server would silence each newcomer to a private room for good. To wait for two minutes would only move the line.

Our own reader's case is the same. A message whose parent is missing, with witnesses that do not answer, is the same bytes whether that parent is their ban or a lost message. An open room promises to show it.
To show nothing without a state would end that, as in Synapse, and any member could then hold up a timeline with an invented parent.

## What could be mended, and is not

| | what it takes | what stands in the way |
|---|---|---|
| An open room, where a Wade witness knows better | The wait that closed rooms have | It adds a cold round trip to every first message, and up to 1.5 s if a moderator's server is dead. The banned server can read such a room by joining under another name. |
| A closed room, where only a plain witness knows better | Its heads, the events behind them that we lack, and their resolution | A plain server has no request for a list or for one member, but the whole state. That at our join lacks a ban on another branch. Nobody has tried whether this fits in 1.5 s. |
| Our reader under partial state | Asking a witness who is out, as under full state | A newcomer in a storm lacks some parent all the time, so each would ask the same two witnesses without end. |
