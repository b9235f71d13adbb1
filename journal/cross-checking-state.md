# No peer's word for a state is taken alone

Who is heard, and what a stranger may add, [have since been narrowed](what-a-peers-state-may-change.md). A witness may now add no more than a stranger, and [the rest is a dispute](disputed-states.md).

## The problem

A resident can leave a ban out of the state, or stop its list half-way, and every event in the answer still verifies.
Only another server can show that (ruling 9). But a plain peer's `/state_ids` is 19 MB in our room, and a join into a
wide graph has a peer-supplied state for each boundary event.

## Options

### What to compare (`777012e`)

| | answers from each witness, for N supplied states | misses |
|---|---|---|
| every supplied state | N | nothing |
| the join's parents, and the rest if those differ | 1 or more | a lie about one boundary event, which is where a ban in flight is |
| one event that descends from them all | 1 | lies that no longer affect the state there |

I began with the second and dropped it on writing the story of the ban in flight. Every state is derived from the
supplied states, so agreeing on a later one vouches for all that matters in them. We find the first such common
descendant with one pass over the log and a bit for each supplied state. Only if the witness differs there are the
supplied states compared, oldest first, and that stops as soon as we agree at the common descendant.

### When to compare (`4372b45`)

At first those checks began once the room has full state. The scenario `every-fault` broke `partial` on that: a
newcomer whose resident left out three bans turned full, answered `/state` without them, and was corrected 0.6 s later.
It ended right, and it had still passed off a wrong state as complete.

| | closes the gap | cost |
|---|---|---|
| Stay partial until the checks are done | for every witness | 30 s with plain peers (ruling 10), and for ever in a room where nobody else answers |
| Flag answers as unconfirmed meanwhile | for clients that read the flag | a third kind of state in every mark and token |
| Show each state to Wade witnesses before the room uses it | for Wade servers in `via` or with a moderator | a round trip for each witness and boundary event |

### What a witness may change (`777012e`)

The design says to settle differences by signed events and resolution. Resolving the two states is the obvious way, and
it lets a witness do harm. Suppose that Bo set the topic and then left. If a witness omits the topic, resolution sees a
conflict, replays the topic against a state in which Bo is gone, and drops it. So a witness may only *add*. What a
server that the user named or that has a moderator adds is taken if it is newer. What a stranger adds must also win a
resolution, or it could show us a join that it backdated to when the room was public.

A witness cannot remove an entry that only our resident has. I looked for evidence that would allow it, and found none
that is sound:

- *Resolve the two states.* An event whose sender has since left loses to its own absence, so any witness
  could delete a topic or a ban by omitting it.
- *A later event's `auth_events`* show what its sender believed, of a few slots, and a liar can send one.
- *Authorize the entry by the state before it.* That state is again some peer's word, and an event can be valid
  there and still be an ancestor of nothing.
- *Follow `prev_events` from the supplied state* until the entry is shown not to be behind it. That is sound, and
  it is the room's whole history.
- *Count the servers that lack it.* Servers are free, and only one witness is assumed honest.

## The choice

Wade witnesses are shown each state before it is first used. Afterwards all witnesses, and 32 live senders drawn by lot,
are compared at one event that descends from the whole join. Wade peers are asked at once, and plain ones after 30 s,
one every 30 s. Three plain witnesses were heard in 1.6 s on loopback.

Before, `every-fault` broke `partial` in each run that we made. After, it kept all five promises on seeds 1 to 4. On
seed 1 the median time to full state went from 3.6 to 5.1 s, in one run each.

### Between Wade servers a comparison costs 32 bytes (`777012e`)

The extension is one query parameter, `org.riverbendcommons.state=EVENT.DIGEST`: "the full state before this event has
this digest here". In the query it is covered by the request's signature and needs no second parse of the body.

- **With `/send`** it names one of the events, at most every 5 s for each peer and room, and only if the room is
  full and no re-authorization is running. The answer has the receiver's digest under the same name, so both sides learn
  of a difference, though only one of them may ever speak. Each logs it and compares its own supplied states with the
  other's states. A server that was there all along has no supplied states, and so nothing that can be talked out of it.
- **With `/state_ids`** it names a state that the asker has. A server that has the same one answers
  `org.riverbendcommons.difference` with the IDs `removed` and `added`, up to 10,000. A cross-check names the
  event in question, and the answer is empty. A boundary event names the nearest supplied state, and the answer is the ban
  that was in flight. One mechanism does both, where I had planned a "same" flag and then a walk down the trie.
  The price is that a true disagreement costs the whole list.

A false digest costs its sender nothing, so it must cost us little. A peer is heeded once in 10 minutes. A room settles
one dispute at a time, with a pause that doubles from 2 s to an hour, and strangers share one such pause while witnesses
have their own. With a new liar every minute that is fewer than 40 disputes in a day.

**What a liar can cost us** as a witness: four long answers that prove nothing, or one for each supplied state if
it agrees at every one after differing at the common descendant; and 15 minutes at most.

### What cannot be removed is handed to the others (`0ee74f4`)

The promise is that honest servers agree, and they can also agree by all having it. So when a witness's state lacks entries
that we keep, we push those events to it, 50 at most for each supplied state. It authorizes them as it would any others. One
that is valid on a branch becomes a head there, and comparing heads carries it to the rest of the room. Its maker gains
nothing, since it could have pushed the event itself. Only `via` and moderators' servers that are in the room are sent
any, or a stranger could read our state by claiming to lack it.

I also considered taking the entry out of the supplied state and adding it as a head of our own, which would give us
exactly the others' graph. But a true old event, such as a ban by a moderator who has left, loses that resolution, so a
lying witness could delete it. To us an honest resident with a lying witness looks the same as the reverse, and only the
history between the event and the supplied state tells them apart.

**What a lying resident can still do.** It can leave us, and nobody else, with an entry that is signed and that its own
auth events allow, if the others will not take it up:

- it loses resolution there, for example a join backdated to when the room was public, or a change by a user who
  has since lost the power;
- the state before it rejects it, or nobody serves its parents;
- every honest witness joined after it, and so takes it for a replay of the past;
- or it is beyond the first 50.

It lasts until a newer event takes its slot, and is logged as a difference that the witness cannot prove. Closing this
takes the room's whole history, which we [fetch if it is short](#what-the-simulators-liar-found). And where the event is taken up, servers
agree from the first event that merges it, and still differ about the states between the supplied state and there.

## What failed

Two faults showed only between real servers:

- Each supplied state had its own 30 s, so a boundary event that came 2 s after the join's parent would get a question of
  its own. Supplied states that are not yet due now come along.
- A server that the lie had hidden became a recipient from the moment of the correction, and never got
  what our user had said before it. The end of such a re-authorization now treats the destinations as the end of a resync does.

The same tests found that a boundary event's origin was never asked once anyone had denied the boundary event. For a
fork from long before the join the origin is typically the resident, and the only server old enough to know, so its
messages stopped reaching us for good. An origin in `via` is now asked after the first failure.

Because nothing added can be taken back, a stranger's additions need more than winning at the supplied state. Once
digests let any server start a comparison at any time, I found two things that it could do with that:

- Present a true ban from *after* the supplied state as part of it, so that the banned user's earlier messages are
  withdrawn. A stranger's events must now be no deeper than the supplied state.
- Use a right that it had then: backdate a join to when the room was public, and be a member here alone now
  that it is closed. Its events must now also win against the current state, as a fork that it pushed would.

What remains: a stranger can put into our past what it is still allowed to do, such as its own users' joins to a public
room, which other servers then lack and which may open history to it. And an omitted event that would lose today, such
as a ban by a moderator who has left, is restored only by `via` or a moderator's server. Those two are believed for the
whole participation: either can add to a supplied state any event that its own auth events allow.

Testing the check that comes before a state's first use found two ways round it, both open to the liar:

- **Claim to have sent every member.** Then there was no resync to ask in. Now such a join is treated as
  partial whenever there is a witness to ask.
- **Leave the moderators' servers out of the list of servers.** We had taken as witnesses only those on that
  list, which is the very thing that ruling 9 says proves nothing. They are now merely asked last.

We heard a panel of three, and I took the worst case to be a late correction. There were four ways in which an honest
server was never heard at all (`353e2b3`):

| the honest server | now |
|---|---|
| came after a panel of accomplices | all of `via` and the moderators are heard, and 32 live senders by lot |
| failed once, while an accomplice answered | it is asked again, for about an hour |
| came after twelve dead ones, with which every round began and ended | only strangers count towards that limit |
| listed one event that we could not verify, which spoiled its whole answer | the rest counts at once, and it is asked again |

Before the room turns full, every Wade witness is now asked, six at a time, where they had been asked one by one.
Sixteen witnesses take three round trips. The price is that one which has just died holds the resync for its 3 s even
when two others have answered.

**What is left.** A lie is shown as complete, until the checks correct it, if the only honest servers are plain, mere
senders, or slow. Waiting for those would cost every honest join 30 s, or as long as a dead server takes. A plain sender
is missed if it first speaks after the checks have ended, or loses the lot. And a sender is a stranger, so it restores
only what would still win today.

A state that never verified was retried for ever (`353e2b3`). Now the moderators' servers are asked even if the resident
did not list them, and an unusable answer counts as a denial.

We once asked the server that had passed an event on for the state before it, when all others had denied it (`0567524`).
That cured some seeds, and we took it out again: names are free, so one attacker with two could have given each server
a different state for good.

## What the simulator's liar found

With the `liar` twist every join goes through a resident that omits members and serves stale state. Nearly all the
failures had one of these causes, and each is a rule that was too narrow.

| what happened | the rule now |
|---|---|
| The lie made us reject our own join. We were then out, and so never checked it. | Checks go on for an hour after our last user is out. |
| We left and came back. The new state was worked out from the old lie, and the old supplied states were forgotten. | Supplied states outlast their participation, and a correction re-authorizes from where they were first used. |
| A state that was fetched for backfill was never checked, and later news was built on it. | Every supplied state is checked, in a large room [once it is used](#what-a-join-costs-to-check). |
| A witness listed an event that we rejected because of a lie about another state. We counted that as its say. | It has not been heard until we accept all that it lists, or an hour has passed. |
| An event that we had since rejected kept its slot against the witness's. | It is dropped before the two are compared. |
| An honest message soft-failed against a current state that the lie had allowed. | Re-authorization tests soft failures again. |
| The lie had lost to the truth at the common descendant, and had hidden a message before that. | In a room of up to 200 state entries each state is compared. |
| A lie let a removed moderator change the power levels. Our second user's join cited them, and fell with them. | Until the state at the join is checked, messages and our users' own memberships cite the levels and join rules of the join. |
| A witness that had itself been lied to added a forgery to our true state, after the honest servers had been heard. | After a correction the state is no longer the teller's word. Everybody else is heard again, the teller too. |
| A witness's answer about a dead server's key was lost, and we took that for a denial. | A witness that does not answer has not been heard. |
| A witness omitted an event while its signer was down, so we took it for a forgery, for good. | A missing key is not a verdict: whenever a witness lists what we reject, the forgeries' keys are sought again, first-hand. |
| The same, and the signer never came back. Another witness had its key. | If the history shows that our states descend from the event, it is judged as news, by the witnesses' key. A lying witness gains nothing by that, since it could push us the event. |

One cause is no rule's fault. A witness can only add, so if it adds something false, or our state has something that it
lacks, comparing cannot tell who is right. Nor can a server that joined after us say anything of the state at our join. The history can.
If a difference remains, or some witness has not answered after 30 s, and the room has fewer than 2,000 events, we fetch them all from any server, work out the supplied states from the room's creation, and take nobody's word for those again. A larger
room is left with the warning in the log, as limit 8 allows.

With `liar`, `forgery` and `deaths` together, 48 of 800 seeds failed while the history was sought only after a difference, and only
from the witness that differed. Seeking it from anybody, also when no witness had answered, left 10 of 400. The ones that I traced
had a dead witness and a deceived one that agreed with us, so now any witness that stays silent sends us to the history too.

The history also gives the state before a boundary event that no peer can tell, as when all who were there have died or lost their disks. Until it did,
a server could hold every event of a room and still leave a branch out of its state.

The price is that the simulator's rooms are all small. Its seeds therefore show less of what witnesses alone achieve, which is all
that a large room has. Only the engine's tests and the end-to-end ones cover that.

Only messages and our users' own memberships cite the older levels, because resolution orders other state events by
the levels that they cite. A topic on old levels would lose to the topic that it replaces.

## What a join costs to check

In `failover` the check took most of a newcomer's core for over ten minutes. Six newcomers had asked 228 to 926 times when we
stopped the run. The logs show three causes:

| | questions to one witness |
|---|---|
| Supplied states from which no later state derives, so that no descendant could stand for them. Scrolling back made more. | 4 to 35, each answered with 19 MB by a plain one |
| One descendant stood for 64 states at most. | 2 or 3 |
| A witness that had joined after us was asked about every state, and denied each. It had then not been heard, and was asked again. | 56 to 65 in each round |

The first breaks the rule by which we chose a common descendant: **a witness is asked about what decides the room's state, and
not about everything that we were told.** We had widened that to every supplied state because news can later be built on any of them.

| option | whole lists for one join | misses |
|---|---|---|
| Ask fewer witnesses | states × 3 | a lie, if the honest witness is not among them |
| Ask as before, but slowly | states × witnesses, over days | nothing, but it finds a lie late |
| Never check a state that has no descendant at the time | witnesses | a lie that an accomplice builds on once the checks have ended |
| **Check a state when something comes to rest on it** | witnesses | whether one old message is shown |

So in a room of more than 200 state entries a supplied state is kept aside until it can change the room's state. That is when an
event that is not below our join derives from it or has nothing else to vouch for an auth event, when it rejects an event, when its power levels or history visibility are not ours, or when [its members decide who reads](bugs/a-lie-about-old-members-went-unchecked.md). The
list is on disk, and it makes no difference how late that happens. One descendant now stands for any number of states.

A hearing also ends after four denials, and a stranger's after four whole lists that correct nothing. A witness that differs at the
descendant can still have us ask about each state once, since one of them is then wrong or it is lying.

## A lie that has lost can still be built on

"Agreeing on a later state vouches for all that matters" was wrong. It vouches for what descends from that later event. In seed 214 of the simulator a liar left a member out of the state before an old message,
and her join came back in the first merge, at which three witnesses agreed with us. A branch from that same message then arrived from across a partition, with her invite of another user. We rejected it for good.
Wade servers find such a difference by their digests, but this one had no extensions. The seed had failed before and seemed mended, only because each build plays a seed differently.

| option | cost | |
|---|---|---|
| Compare every state that is in use | dozens of lists for each join | Not built: against ruling 24. |
| Compare a state by itself once a branch bypasses the common descendant | the same, since in a large room some server always lags | Not built. It alone would miss nothing. |
| Compare every state behind an event that is rejected | the same, for each join that meets a forger | Not built. |
| **Compare a state by itself once it may wrongly lack an entry that matters** | none while nothing is rejected, soft-failed or lost in resolution | Built, in `suspect_states.rs`. |

An entry matters if a rejected event cites it, if it makes an event soft-fail, or if the current state loses it. A state may wrongly lack it if it has the same stale entry or none, and the entry is not both deeper
and later than its event. So a forger who cites an old join raises no suspicion. An honest state does only if the entry crossed its event. Each state is suspected once at most, whatever a member sends.

## A witness that was wrong for a moment

In seed 2003886 a witness lacked an event's parent for a while, and ruling 9's guard had put its present history visibility into the state there. A newcomer asked it just then, and took that setting as a correction.
Two honest witnesses then differed and could prove nothing, so the message stayed hidden for good, though the first witness soon knew better.

| option | why not |
|---|---|
| Ignore a word that its teller marks as guessed or edited | A lying resident can make an honest witness's state a guess, by one invented parent. That witness could then not stop a forgery. |
| Tell peers the state as it was told to us, without the guard's edits | It passes on the very omissions that the guard has put right. |
| Let a later witness remove an addition | That lets the liar's accomplice remove the ban that the honest witness added. |
| **Undo an addition once everyone who told it has told the same state without it** | Built, in `additions.rs`. |

The additions are on disk until their state is checked. While a difference is unresolved their tellers are asked again in each round, unless that costs a long list.
The test of this found that a restart made a corrected state its source's word again, so that the source was not asked and counted as agreeing.
An addition stays if another server has taken it up and tells it too. Then witnesses still disagree, which is limit 8.

## Whether it still stands

Yes. Only the state at the join now waits for every witness. A later one is used on the first answer and checked
afterwards, since a correction is safe at any time, and one silent witness used to hold up each of them.

A disclosure cannot be corrected, so until the witnesses have been heard we [let no server in](bugs/a-deceived-resident-let-a-banned-user-in.md).
