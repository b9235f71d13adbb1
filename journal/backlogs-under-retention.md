# A backlog does not expire until its plain peer has stored it

## The problem

Synapse acknowledges a transaction once its events are in a queue. When a room's queue has a hundred, it keeps only the newest, and fetches the others if a user scrolls back. We took its answer for delivery, and erased
what had expired meanwhile. A Synapse that came back to 600 such messages could read 137 and 142 of them, in two runs.

## Options

| | |
|---|---|
| After a full transaction, wait until the peer serves its last event | Not built. Pruning keeps exactly the last event, a timeout still loses, and the peer's other rooms would wait. |
| Push no more than 50 events beyond what the peer has shown, in that room | Not built. Pruning is how a slow Synapse keeps up with a busy origin, which it then never would. And one event that it drops would stop the room. |
| The same, only for events that have expired | Not built. A backlog that is pruned an hour before it expires would still be lost. |
| Use the cursor of delegates' reports | Not built. That asks for samples, and pushes the rest again at full speed, to be pruned again. |
| Push as before, note the backlog, and confirm it before it is erased | Chosen. |

## The choice

When a plain peer takes a transaction with 75 or more of a room's events still ahead, a row notes that stretch before the cursor moves. Without retention nothing else happens. With it, the sweeper's question of what is undelivered
keeps the stretch, and starts a task. That asks the peer for each event in turn, and at the first that it lacks pushes the next fifty, which cannot overfill the queue. No live event waits for it.

Synapse fetches the parent of an event that it has kept, for the state there, and then serves it without having it in its timeline. So the event after each push is pushed too.

A peer that has taken an event sixteen times, over more than an hour, and still lacks it is given up on for those fifty, with a warning. Otherwise a peer with a retention of its own would fill our disk.

**The cost.** One request for each event of a backlog, on servers with retention. What is pushed again comes late in the peer's syncs, and in the right place when its users scroll.

**What is left.** A queue that other servers have filled can prune a shorter run of ours, which we do not notice.

**The test.** `an_expired_backlog_is_kept_until_a_plain_peer_has_stored_it_and_no_longer`.
