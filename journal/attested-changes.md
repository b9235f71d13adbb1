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

## When the key comes

In the audit's `keyless` 110302 a ban kept its user out for 48 s. Its key came, an interim state had the user joined again, and a scroll gave them 80 messages.
We first thought that the attestation had ended too soon. It had not: the log shows the state unsteady throughout, and nothing is lifted then. The question for our own users had two holes, and each has a test that failed.

- **It closed only the messages that were marked as withheld,** and only a live row gets that mark. The key brings the moderator's server's messages and all that waited for them. Those come late, or are rejected and then reinstated, so they had no mark.
  The mark is there to spare what a sync was free to give. So now only a live row without it is spared.
- **It went by our current state at the message's row,** which has the ban as soon as that arrives. The user's right to read goes by the state before the message, which has the ban only after re-authorization. If the ban lost in between, neither closed. Now both states are asked.

The same runs gave two or three messages in the first two seconds. In 110302 they were shown early, before any witness had been asked about the ban. That is the price of an open room, and it stays.

## The price

- A witness can keep us from giving messages to a server, by a ban in the name of a moderator who is dead and whose key we lack. Other members still deliver them. It ends when a moderator kicks or unbans that user, or bans the witness.
- While anything is attested, each peer's copy of a new event takes a read of its own. What is withheld for good counts as undelivered, so retention keeps our later events.

## What is left

- A ban by a moderator whom only keyless power levels have promoted closes nothing. The state is flagged for those levels.
- A resident can list a member who was never in the true state. A witness that lacks one looks like a liar that leaves one out, so only the history ends that.
- In an open room of over 32 servers we relay before any witness is heard, as under partial state.
- The list ends at 16,384 changes. Further ones are logged.
