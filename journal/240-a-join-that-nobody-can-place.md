# A join that nobody can place is made again

[211](211-a-join-that-outlives-its-resident.md) left this open. The resident loses the events just before our join. If
it had not told us the state yet, we stay partial. If it had, we have a room of our own: nobody else can work out the state at
our join, ruling 9 forbids them to take our word for it, and so nothing that we send is ever placed.

**Noticing.** A join is *unconfirmed*, on disk, until three other servers have shown that they place it, or one has
and an hour has passed. Up to five are asked, witnesses first, from 30 s on and ever more rarely.

| the question | why not, or why |
|---|---|
| Compare heads | Only among Wade servers, and a refusal does not say whether we were kicked or never heard of. |
| `/state_ids` at the join | Exact, but a plain server builds 19 MB for every healthy join. |
| `make_join` | Chosen. The template cites the user's member event, so it shows which one that server counts. |

`/state_ids` is asked, for its status alone, only when the template does not lead back to our join, or when we have
been partial for four minutes. Servers that joined after us are not asked, or two on one limb would confirm each other.

**Deciding.** We join again when for four minutes somebody has denied the join and nobody has confirmed it. So one liar
achieves nothing while an honest server answers, and the new join is checked by witnesses like any other. The wait is long
on purpose. A resident that was only cut off will deliver the old join after all, and our users' next words, which
cannot descend from their last, might then be shown before them.

Each of our members is joined again, unless the template cites a member event that we have not seen. That may be a kick, and a join
would undo it. From outside we cannot fetch it, but we know how many other events a join cites.

**What was said meanwhile** has event IDs. We push it again to every server ourselves, since neither the relay nor a
carrier passes on what it cannot place. The others *hold* it, which is what `saved` promises, and show it to nobody: there is no
state to judge it by. Sending the words again as new events would show them, but twice to their own
author, and twice to everybody if the lost events turn up. What the others said meanwhile we fetch as history, up to 2,000 events.

**What the simulator then found,** with a new fault that cuts a server off from the members, lets newcomers in,
and takes its disk. Of 800 seeds that were made to have little else, nine failed after the first version:

- A lazy client kept members that only our limb had. When the new stay turns full it is now corrected against the old one too.
- A user who left the limb and joined again by hand took the old stay's words out of sight. They are now pushed again whenever
  the new resident's state lacks an unconfirmed join.
- The audit took "held, and shown only to its sender" for "lacking". After a lost disk it now asks as the sender too.
- Some were another fault altogether ([242](242-a-witness-may-speak-for-its-own-edge.md)).

**Left open.** Two later seeds of that kind broke `saved`. In one, a server on an old disk was denied a parent for a minute and was told
the state after it. Only that state named the member who had the parent, and by then it was no longer wanted. In the other, an emptied server's event
survived elsewhere without its ancestors, and only its origin would have pushed it again. Both are mended in
[300](300-a-told-state-fills-no-gap.md) and [301](301-events-adrift.md).
