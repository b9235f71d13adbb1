# A change that a witness has closes, though it does not count

## The problem

Two leaks of the simulator had one cause: a witness had shown us a ban, we could not count it, and so it closed nothing.

- **Seed 62000170.** A server had never reached a moderator's, and had no notary. It [went on without](second-hand-keys.md) that moderator's ban, unflagged, and sent its user's message to the banned server.
- **Seed 8.** A resident hid a ban whose sender had since left, so a witness's word [could not add it](disputed-states.md). The witness disputed the state from 86 s on, and the history settled that at 174 s. At 165 s the banned server was given a message.

## Options

Only the last was built.

| option | what goes wrong |
|---|---|
| Count the change | That is what rulings 31 and 32 ended: one witness forges bans and levels. |
| Wait for the key before going on | A dead moderator stops the room's state for good. |
| Close on any keyless event that is cited | Any member can invent a ban in a dead moderator's name, and shut others out. |
| Withhold all relaying while a state is disputed | One lying witness then silences us towards everybody. |
| Withhold from each server that a disputing witness lacks | To leave a member out costs a liar nothing, and the simulator's liar does it to a quarter of them. |
| **Keep the event, and let it close what it would close** | Built. |

## The choice

Such a change is *attested*. It is saved whole, and one function asks of each reader whether the state would still admit them if it counted. That covers leaves, bans, ACLs, stricter history and closed join rules.

A disputed one is signed, so the witness must show a true event which our own entry has not replaced. A keyless one proves nothing by itself, so it takes all of these:

- A witness other than its author serves it. If one is out of reach and no other has it, the event's children wait for two minutes.
- Our state gives its sender the power. A rank alone is not enough, since witnesses serve rejected events too.
- Its author does not deny it. Our first design lacked this, and a witness could then have signed for a living moderator under a key ID that does not exist.

A user's own leave needs no power, and flags nothing. Otherwise any member could flag a room for good under a second server name.

What is withheld is neither given nor redacted, and the outbox goes back for it whenever an attestation is lifted. A keyless one is lifted only when the event *that we asked for* is in the graph.
The ban itself may come sooner, from the middle of a run of keyless events, while our later messages still have their old states.

The member whom a ban names can cite it, leave and join again, and our state accepts all that. So only another user's event undoes an attested ban.

## What we saw

Seed 62000170 had failed on 8 schedules of 8, and seed 8 on 1. Both now pass on all 8. For seed 8 that says little, so the tests must.

Both tests of a dispute and two of the three end-to-end tests failed before the change. The third shows that a member gains nothing, and passed before too.

## Before any witness is heard

With the next build two others of the usual 300 seeds failed alike. In both an open room's state was full, and no witness had been heard.

- **Seed 296.** The server gave another's message to one whose leave the resident had hidden. Ruling 16 allowed that, as under partial state.
  To withhold in every room would take each newcomer out of the gossip for the 30 s to two minutes that plain or dead witnesses take, and in a storm most neighbours are newcomers. We did not measure that.
  A room of up to 32 servers has no gossip, so there we now wait. The simulator has only such rooms, so **its seeds no longer show this leak, which larger rooms keep**.
  The seed then failed by another route, which stays: the message was an ancestor of one of our own. Synapse drops our event if we withhold those, and the room does not know which peers are plain.
- **Seed 299.** A server rejoined, and sent its own message to one that it had itself banned 12 s before. The resident hid that ban. Removals that we saw before a rejoin are now attested until the witnesses are heard.

## A witness's list, and the resident's full state

A Wade witness lists its servers a round trip after the join, and a server that it leaves out is given nothing. That should have closed seed 296's route in most rooms. It had no test, and two holes.

- **It ended with partial state.** But the full state is the same resident's word, so the liar undid the witness's list by answering the resync.
- **A list that came after the full state was ignored.** In a small room the resync wins that race.

Both now last until the witnesses are heard. Each has a test that failed, in a small room and in one with gossip.
A witness that is behind or lying can thereby keep our messages from a member for that much longer, which is two minutes at most. Other members still deliver them.

## No cure without a witness

At `74815e76` the plot of 296 leaked in one schedule of 24. A server without the extensions had partial state for 150 s, since its resident had died. It gave a message that its own user's event followed to a server whose leave was hidden.

Take two rooms in which no witness answers. In one the resident is honest and that server is a member. In the other the resident lies and it has left. We get the same bytes in both.

| cure | what it breaks in the honest room |
|---|---|
| Withhold those ancestors | Synapse asks once, and drops our event. The user is never heard there. |
| Withhold them only from Wade servers, which ask again | The leak stays for any server that is plain or says so. A Wade member that lacks the ancestor hears our user minutes late. |
| Hold the request until a witness answers | A resync takes longer than Synapse waits, and a dead witness for ever. |
| Cite nobody else's events until then | Our message no longer follows a ban or a setting that we have seen, so the state before it lets the banned server read. That is a worse leak. |
| Send to nobody until then | The user is not heard in 3 s. |

Nor would any of them keep the secret from a resident that means harm. It is a member, is sent the message, and can pass it on. So this is P4's case, for the ancestors of our events as for those events.
It is still listed as a known issue, and the simulator still fails on it, since a limit needs a second opinion.

Relaying in a large open room is the same choice with a smaller stake: anybody may join such a room and read its shared history, and a newcomer that waited would leave the gossip just when most of its neighbours are newcomers too.

## Our own user's ban, by a moderator whom the resident hid

In seed 74000130, with `liar` and `visibility`, the resident left the founder's join out of the state. So we rejected the founder's ban of our user, who read on for 30 s until a witness was heard.
Other servers were already held to such a ban. Our own users were only under partial state.

| option | what goes wrong |
|---|---|
| Hold them to every removal that one peer's state rejects | A former moderator's forged ban, which full state is there to undo, would stall its target for two more minutes. |
| **Only if the state lacks each of its auth events, has it, or has one that it replaced** | Built. A forger cites what the state has since replaced. A liar can only omit an event or serve an older one. |

We attest such a removal ourselves, so it ends like any other once the witnesses are heard, and syncs are told of what they passed over.

We then listed one more case by reading: a ban that partial state accepted, and that the lie rejects. Its first test passed, since partial state lists every ban of our users and marks the messages that follow.
It leaked only if the ban had crossed our join. Such a ban is not listed, because it is no head and must not close what follows the join. But a message can cite it. It is now listed as soon as a message's provisional state has it.

## When the key comes

In the audit's `keyless` 110302 a ban kept its user out for 48 s. Its key came, an interim state had the user joined again, and a scroll gave them 80 messages.
We first thought that the attestation had ended too soon. It had not: the log shows the state unsteady throughout, and nothing is lifted then. The question for our own users had two holes, and each has a test that failed.

- **It closed only the messages that were marked as withheld,** and only a live row gets that mark. The key brings the moderator's server's messages and all that waited for them. Those come late, or are rejected and then reinstated, so they had no mark.
  The mark is there to spare what a sync was free to give. So now only a live row without it is spared.
- **It went by our current state at the message's row,** which has the ban as soon as that arrives. The user's right to read goes by the state before the message, which has the ban only after re-authorization. If the ban lost in between, neither closed. Now both states are asked.

The same runs gave two or three messages in the first two seconds. In 110302 they were shown early, before any witness had been asked about the ban. That is the price of an open room, and it stays.

## A state that is told after the join

Seeds 8 and 296 each leaked on one build between `d8dbd7d2` and `3146b44b`, and pass on both of those. So we played their plots with other schedules.

| plot | leaks at `d8dbd7d2` | leaks at `3146b44b` | route |
|---|---|---|---|
| 8 | 2 of 32 | 3 of 32 | `/event`, by a state that one peer told after the join |
| 296 | 1 of 32 | 0 of 32 | `/get_missing_events`, as [an ancestor of our own event](#no-cure-without-a-witness) |

Schedule 6 of seed 8 leaks on both builds, by the same route. At `3146b44b`:

1. `s5` was banned at 34 s, and the message followed the ban. `s4` joined at 48 s, and by 175 s its state was full and had no flag.
2. At 207 s `s4` fetched the message as the parent of an event from before its join. It asked the liar for the state there, and used the answer at once.
3. At 210 s `s5` asked `s4` for the message, and got it whole. A removed server may read whatever has it joined in the state before.
4. At 226 s a witness corrected that state.

Only the states that are told under partial state await the witnesses. A later one is used on the first answer and checked afterwards, and meanwhile it decides who reads.
The teller need not be the liar: at `d8dbd7d2` it was another server that had joined through the liar.

The cure seems to be that a message goes to no removed server while its state rests on an unchecked word. But each event would have to say whose word it rests on, and a large room checks most such states only when they are used. So [a coarser rule](bugs/a-told-state-gave-a-banned-server-a-message.md) was built.

## The price

- A witness can keep us from giving messages to a server, by a ban in the name of a moderator who is dead and whose key we lack. Other members still deliver them. It ends when a moderator kicks or unbans that user, or bans the witness.
- While anything is attested, each peer's copy of a new event takes a read of its own. What is withheld for good counts as undelivered, so retention keeps our later events.

## What is left

- A ban by a moderator whom only keyless power levels have promoted closes nothing. The state is flagged for those levels.
- A resident can list a member who was never in the true state. A witness that lacks one looks like a liar that leaves one out, so only the history ends that.
- In an open room of over 32 servers we relay before any witness is heard, as under partial state, to each server that no witness's list has left out.
- The list ends at 16,384 changes. Further ones are logged.
