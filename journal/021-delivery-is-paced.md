# Delivery is paced, not pooled

A newcomer's first message goes to 2,400 servers to which it has no connection, while its user
waits on the same two cores for a sync. Each handshake costs the client about 0.8 ms.

The usual answer is a pool of N transactions in flight, and no N is right. A silent peer keeps its
place until the timeout, and the graveyard has hundreds of them. Let places expire and N must still
be large, since 64 places at three round trips of 80 ms take 9 s for the room. But a large N puts
that many handshakes in the runtime's queue, ahead of every step of the user's request.

What is scarce is processor time, so that is what the machine rations. Transactions *start* at a
fixed rate, from three queues: peers that answered in the last minute, cold peers, and failing
ones. Once started they hold nothing that another peer needs.

Measured with the server pinned to two cores, over loopback, broadcasting one event in the
Riverbend room with 720 of its servers silent:

| | |
|---|---|
| cold, until all 1,679 live peers had it | 1.9 s, and about 1.8 s of processor time |
| `/version` meanwhile, two runs | median 0.6 and 3.3 ms, worst 3.7 and 34 ms |
| warm, the handshake of the join included | 0.22 and 0.33 s |

The cold figure is the pace itself. It is part of the time to speak, and a direct mesh cannot bring
it much under a second on two cores: that takes relays.

Smaller choices:

- **A rest is an eighth of the outage so far**, from half a second to an hour. Doubling can make a
  healed partition last twice as long. This adds an eighth, and still tries a dead server only about
  a hundred times in its first day. A request from the peer ends the rest.
- **Cursors are saved once a second.** A crash repeats a little, and a repeat is harmless.
- **A transaction's ID is a hash of its events.** A counter would have to be durable, or after a
  restart a peer could answer new events from its cache of an old ID.
- **A body refused as too large or malformed is halved**, and a single such event is passed over,
  since otherwise it would block everything behind it for ever.
