# The queue of EDUs

## The problem

Wade sent no EDUs, and acknowledged and dropped those that it received. Element encrypts private rooms by default, and room keys
travel as to-device messages, so a message across servers said "sent" and could never be read. We saw that with two real clients.

Delivery of events could not simply be reused. It keeps a cursor for each peer over a room's outbox, because an event is the same
for everybody and anybody may pass it on. An EDU is unsigned and often for one server alone, so only its origin can deliver it. And
a transaction's ID was a hash of its events, which would have made two transactions of equal EDUs one.

## Options

Only the last of each pair was built (`2e50102`).

**What is stored.**
1. *One log of EDUs, and a cursor for each peer,* as for events. A change of a device list is then one row. But every peer's reader
   has to pass over the others' to-device messages, and a dead peer keeps the whole log.
2. *A row for each EDU and destination.* One commit took 3 ms for one destination, and 32 to 52 ms for 2,400 (five runs, on SQLite,
   on a heavily loaded machine). Only a device change in a very large encrypted room has that many: see
   [device lists](device-lists.md). A row may name a subject, and replaces the waiting row with the same subject. So a dead server
   holds one row for each user, however often their devices change.

**How they travel.**
1. *In the same transactions as events,* as Synapse sends them. That saves requests in a busy room. But a peer that refuses the body
   because of an EDU would refuse our events with it, and a failed transaction could no longer be rebuilt from two cursors.
2. *In transactions of their own,* which share each peer's single turn and its back-off with events.

## The choice

A row for each destination, in transactions of their own.

- The rows are written in the batch of whatever caused them, so a sender is answered only when they are on disk.
- A peer's transactions alternate between our events and everything else. Neither can starve the other, and an EDU that the peer
  always fails on is [put aside](bugs/one-item-blocked-a-peers-queue.md).
- Peers that have no open connection and are owed only EDUs wait in a line of their own, at half the usual rate. An event for one of
  them takes it out of that line. `an_event_does_not_wait_behind_edus_for_thousands_of_peers` shows the event going at once with 2,400 waiting.
- A transaction's ID covers its EDUs and their places in the queue. A repeat has the same ID, and a second "is typing" does not.
- EDUs that need not last, such as typing, are kept in memory for 30 s and sent once.
- A received transaction is acknowledged only when each EDU's handler has returned. If our disk fails, the peer sends it again. An invalid EDU, or one of an
  unknown type, is passed over, because the protocol cannot refuse one alone.

**Nothing that was acknowledged is evicted.** At first the queue and each inbox had a quota, beyond which the oldest went, and that
[lost room keys](bugs/an-inbox-evicts-room-keys.md). Refusing at a quota is no better: a dead server would stop a user from sharing keys in any room, and one abandoned
phone would make us refuse every transaction of a large server. So senders have a rate, as they do for a room's messages, and only strangers have a quota too.

**A sync's token has no part for to-device messages.** A sync returns all that are at or before its position. When they are more than a hundred,
the rest are first moved to a later position, which costs one commit. The same rule then serves sliding sync, and survives lost answers.

## What failed

An EDU that is refused for two minutes is put aside, and its sender's later ones overtake it. Nothing tells a refusal that will end from one that will not,
so keeping the order means that one EDU can stop its sender's keys for all of a server's users for good. Holding back only those for the same recipient comes to the same,
since one EDU carries a room key for all of them. Olm decrypts messages in any order, so the order is what we give up.

The first plan was to return a device's whole backlog in one sync, to keep the token simple. That can be
of any size, so it was dropped before it was built.

## What cannot be kept

**Order, past a message that a peer keeps refusing.** One peer will take that message in an hour, and another never will. Until then they give the same answers. If the sender's later messages wait,
the second peer gets no room key from that user again. If they go on, the first gets them out of order. To wait only for the same device is the same choice, for that device. Lost keys are the worse, so we go on after two minutes.

**Each stranger's message once.** To know a repeat we must keep something of the first copy, and server names are free. With a bounded disk we either forget some stranger, or refuse new ones while the list is full,
which lets anybody shut out all honest strangers. We forget the one that was heard from longest ago.

## Whether it still stands

Yes. The 2,400 rows are written inside the shared commit, so every other writer waits those tens of milliseconds. If very large encrypted rooms become
common, the announcement should be cut into several batches.
