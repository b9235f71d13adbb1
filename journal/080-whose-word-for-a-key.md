# The sender of an event is not a witness to its key

Journal 020 weighed witnesses carefully and let the attacker pick them. For a pushed event we asked
the server that pushed it, the obvious one to have the key. So any server in the room could sign a
ban as a dead moderator, push it, and answer our key query with the key that it had just made up.
The key then went into the one ring that all rooms shared.

**Whose word is taken now**, for a server that has not answered within 300 ms:

1. A configured notary's, in every room.
2. That of the room's *witnesses*, in that room alone: the resident and the rest of the join's `via`
   (six at most, saved with the stay), and ten servers with a moderator. Moderators are read from the
   confirmed state, so a forged promotion during partial state appoints nobody.

At the join itself there is no confirmed state, and at first only `via` was asked. In one storm in the
graveyard no join at all succeeded: the room's state rested on a dead server's event, and neither
resident had its key first-hand. So the join also asks the servers that the resident's answer shows to
have sent power events. That gives the resident nothing, since its word alone would have done.

Three witnesses are asked at once, the others if that has not helped within a second. They are asked
for *all* their keys of the server and not for the ID on the event, because the attack is a new ID,
about which an honest witness that is asked narrowly says nothing at all. Two witnesses establish a
key. One does only if nobody else knows the server: after 300 ms if our user chose it, since a join
cannot wait for the dead, and if it is a moderator's only when all the others have answered or failed.

I did not scope keys by "which witnesses said so" and share them between rooms with a witness in
common. It saves one query for each room, and makes a room's verdicts depend on which others we joined.

**What an attacker needs** to forge an event of server V in a room:

| | and also |
|---|---|
| a configured notary, or V's DNS and certificate | nothing |
| two of the room's witnesses | to be more than those who list another key under the same ID |
| one server in `via` | we have never reached V, it is silent for 300 ms, and no other witness that knows it answers within 300 ms more |
| one moderator's server | we have never reached V, it is silent now, and no other witness that knows it answers at all |

Any other server gains nothing, nor does one that is every witness of another room.

In the full-size room with 720 servers that accept connections and never answer, the resident as the only
`via` and no notary, all their keys took nine queries: three batches to each of the first three witnesses.

**The price** is time. A lying witness can dispute a true key that only one other knows, and a key
that no witness has stays unavailable although some member may hold it. Wade as a witness passes on
only what it had from owners, so a room whose witnesses all arrived after a server died needs a notary.
For events that a false key has verified, see [120](120-an-owner-needs-a-witness-to-unsay-an-event.md).
