# Every invite and knock that our state lacks is asked about

## The problem

From outside a room we learn that an invite has ended only if somebody tells us, and we asked only then. Each silence was a bug of its own:

- Synapse sends an invitee's server no ban ([the story](bugs/an-invite-outlasted-a-ban-by-its-own-synapse.md)), and nothing when an invite has failed or lost.
- A Wade server sent no notice of a failure to a server whose keys it had never fetched.
- We ignored that notice if another of our users was in the room, since "the graph knows better". It never hears of a failed invite.
- While the inviter's server was out of reach, nobody else was asked.

## Options

| | |
|---|---|
| Ask when a client syncs | A sync would wait for a stranger, or be wrong once. Not built. |
| Start asking wherever an invite or a knock is recorded | Four places do, and a restore is a fifth. Not built. |
| **Read the new records every ten seconds** | The bridges' index has them. A start finds the old ones the same way. Chosen. |

The server that made the invite, or took the knock, is asked for a leave's template after a minute. The pauses double up to an hour. A refusal ends the invite, by a leave that only our user sees.
If the room's graph brings the invite after all, it is shown again. The notice of a failure stays, since a knock that the invite hid must be back when the inviter gets the error.

### Whose refusal counts

At first any 403 did. A tester then saw true invites end after a minute, while the room's ACL or Synapse's list of allowed servers shut us out. So a refusal is followed by a request to join in room version 1.
A server that hears us answers that with 400, and one that does not with 403 again, which counts as silence. A server with [partial state](bugs/an-invite-vanished-while-its-synapse-was-partial.md) has no say either.

A server that never got the invite refuses too, and would end a true one. So a third server counts only if it has cited the invite, in a template or in a removal. It can do that only while the invite stands.
So the servers that the invite names are also asked during its first twenty minutes, until each has cited it, and that is kept on disk. They are asked again only when the first server is silent or out of the room.

The inviter chooses those names, and could aim us at anybody. So its server pays: 200 such questions an hour, and 2,000 for all inviters. An invite to a direct chat names no third server.

### Old bans

A rejoin catches up first, and [used to show an old ban](bugs/a-rejoin-shows-a-sync-an-old-ban.md) in place of the newer invite. A ban that is shallower than the invite may be an old one, or one that has crossed it and won, and we had to show both.
Now that the second is found by asking, neither is shown.

## What is left

An invite stays while the inviter's server is out of reach, unless a server that it names had it before the ban, or made the ban.
A knock on a room whose resident we reach is asked about for as long as it stands, once an hour.
