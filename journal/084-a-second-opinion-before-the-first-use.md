# Ask a second server before the room turns full, not only after

The checks of [081](081-one-question-for-all-anchors.md) begin once the room has full state. The scenario
`every-fault` broke `partial` on that: a newcomer whose resident left out three bans turned full, answered
`/state` without them, and was corrected 0.6 s later. It ended right, and it had still passed off a wrong
state as complete.

| | closes the gap | cost |
|---|---|---|
| Stay partial until the checks are done | for every witness | 30 s with plain peers (ruling 10), and for ever in a room where nobody else answers |
| Flag answers as unconfirmed meanwhile | for clients that read the flag | a third kind of state in every mark and token |
| Show each state to Wade witnesses before the room is told it | for Wade servers in `via` or with a moderator | a round trip for each witness and edge |

I built only the third. It needs nothing of the engine: a state is assembled in the store, improved by
the witnesses' proofs, and only then told, so there is nothing to review. The servers in `via` are heard, and two of the moderators'. One that
is silent for 3 s, or sends a whole list that proves nothing, is passed over for the rest of the resync, and
so is one that has had a minute in all. The later checks still happen, so an honest resident now costs each of
those witnesses two digests and not one.

Before, `every-fault` broke `partial` in each run that we made. After, it kept all five promises on seeds 1
to 4. On seed 1 the median time to full state went from 3.6 to 5.1 s, in one run each.

The story of it found two ways round, both open to the liar:

- **Claim to have sent every member.** Then there was no resync to ask in. Now such a join is treated as
  partial whenever there is a witness to ask.
- **Leave the moderators' servers out of the list of servers.** We had taken as witnesses only those on that
  list, which is the very thing that ruling 9 says proves nothing. They are now merely asked last.

What remains: a lie is still shown as complete, until the checks correct it, if the only honest witnesses are
plain servers, mere senders, slow, more than half a second behind, or servers whose keys we have not yet had
reason to fetch; or if two of the moderators' servers are the liar's accomplices.

[121](121-every-witness-is-heard.md) has since widened who is heard.
