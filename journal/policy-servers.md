# A policy server is asked between two turns of the writer

## The problem

Since Matrix 1.18 a room may name a server that must sign every event. A busy public room will have one. A server that ignores it shows its users
the spam that everybody else hides, and makes each of the room's other servers ask for the signature that it left out.

The signature covers the event's parents, so it can be asked for only once the event is built. Until now an event was built, saved and
queued in one turn of the room's writer, which must never wait for the network.

## Options

Only the chosen design was built (`20efa9c`).

| considered, and not built | why not |
|---|---|
| The engine hides whatever lacks a valid signature, and keeps no list | An honest event that crosses the policy's own event, in one transaction, would be hidden without anybody having asked. |
| Save our event at once, and ask afterwards | It saves a round trip, but the user would have an ID for a message that others hide. |
| Show an event when the policy server does not answer | The specification and Synapse hide it, and a spammer can choose when the policy server is overloaded. |

## The choice

**Sending** takes two turns in such a room: build, ask, and then authorize again and save. A user's next event waits for their last, so that it descends from
it, and a repeated transaction finds the first one's event. Other rooms pay one look-up in each commit.

**Receiving** asks before the writer sees the events, and hands it the IDs of those that were refused. They are hidden like soft-failed ones, and
count in the state all the same (ruling 3). So servers that were given different answers still converge.

Under partial state, a change of policy counts only once it is confirmed, since a forged one could hide honest events for good.

### What it adds to time to speak

A cold server joined a room of three other servers, through proxies that gave every link a round trip of 80 ms. The figures are medians of eleven
runs with a test build on an overloaded machine. No run was more than 70 ms from its median.

| ms | without | with | |
|---|---|---|---|
| the join has returned | 549 | 628 | the resident asks about the join |
| the first message has an ID | 558 | 725 | the newcomer asks about it |
| a third server shows it | 784 | 877 | |
| any later send takes | 6 | 93 | |

That is one round trip for each event. It is the least that it can be: the newcomer had already connected to the policy server, as it does to every
server of so small a room, and the test's policy server checks no signature. A cold connection would add two round trips, and a policy server
that fetches the newcomer's key three more, which makes about 0.6 s in all. **It has not been measured in the Riverbend room.**

## Whether it still stands

Yes, with these gaps.

- History that seems older than the policy is not checked. It would take a request for each event, and show the policy server what was never meant for it.
- Each unsigned event that we are pushed costs the policy server a request. Only the quotas on pushed bytes bound those.
- An event with two signatures is stored and sent with them as text, and is checked twice.
- The events that the engine makes by itself, such as dummy events, go unsigned. Wade servers do not ask about a dummy event, but others do.
