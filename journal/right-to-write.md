# The right to write

## The problem

A server that must outlive a machine needs a second process. But a Wade process answers from memory: rooms' heads and
states, and the commits that are not yet in their own tables. Two writers would give out the same event numbers and stream
positions. A process that has been replaced would show clients a past, and their syncs would go backwards. On SQLite a lock on the
data folder prevents both. Between machines nothing did, and a paused process cannot be told from a dead one.

A network adds a third danger, the commit whose answer is lost. Reporting success may lose an event. Reporting failure is
untrue half of the time, and makes every room in the commit reload itself.

## Options

Only the third was built (`f8739b1`).

1. **An advisory lock on the writing connection.** It is the least code, and a killed process is replaced at once. But the lock
   ends when the database says so, and the holder learns of that later: meanwhile two processes answer. A paused process
   keeps its lock, and the database's own failover drops it without saying whether somebody else wrote in between.
2. **A lease with an expiry time in a row.** The time comes from the database's clock, which is another clock after its failover.
3. **A lease as a counter, and a term that each commit checks.**
4. **Several active processes,** with rooms spread over them. It needs a shared order of commits and invalidation of every
   cache, and it does not remove the need for one of the above.

## The choice

Answering and writing are guarded separately, because only writing can be guarded without clocks.

**Writing.** Every transaction begins by updating the one row of `wade_writer`, which succeeds only in the term that the row names. A successor ends any
transaction that holds the row, writes its own term, and only then loads anything. However long the old process slept, its commit
either came before that and is seen, or fails.

**A lost answer.** The same row counts commits. The process reconnects, claims the row as a successor would, and reads the count. Claiming waits for the old
transaction to end, and is itself a commit, so synchronous replicas have the old one too. A count that has gone down shows that the database has lost commits,
and the next active process [treats it as restored](bugs/lost-commits-were-found-and-forgotten.md).

**Answering.** The holder adds one to a counter in `wade_lease` twice a second, and may answer for 2.5 s after it *sent* a renewal
that succeeded. A standby takes over once it has watched the counter stand still for 3 s. Each measures a duration on its own clock. The lease is
checked before a request and again before its response leaves, which costs no round trip. It is a row of its own, so that a long commit does not delay a renewal.

**Afterwards.** A process that has lost the lease replaces itself with `exec`. No cache, task or thread survives, so none has to be invalidated correctly.
A standby holds nothing for the same reason: taking over is an ordinary start, which every crash test already covers.

With four senders and a syncing client, on three cores of a heavily loaded machine, from the fault to the next acknowledged message:

| the active process is | time |
|---|---|
| killed | 2.88 s, 2.93 s |
| paused | 2.81 s |
| cut off from the database | 2.80 s |
| stopped with SIGTERM | 0.13 s |

These are single runs in a small room. A large server adds its start-up time.

## What failed

- The first idea was to send `BEGIN`, the check and `COMMIT` in one round trip. But then a delayed packet could commit *after* the process had asked
  and been told no. The check now has a round trip of its own, so the row is known to be locked before a `COMMIT` is sent. This was found by reasoning, not by a test.
- Refusing requests the instant that the lease runs out would turn every stall of a lone process into errors. Requests wait for the renewal that is under way.

## Whether it still stands

Yes. Its costs are one round trip for each commit, and 3 s for a lone process that restarts after a crash. Its one assumption about time is that
a paused machine's monotonic or wall clock shows the pause. If neither does, the process can give stale answers until its next renewal, half a second later, and still cannot write.

The scenario `failover` has since run on six machines, with the full-size room at 300 messages a second and a database 1.5 to 3 ms away. Two runs
[found that the writer fell behind](two-databases.md#a-takeover). In the third, the server saved again 3.3 to 4.4 s after each of 15 losses of its active process. After each of five
losses of the primary with its disk, a replica was promoted in 7.6 to 7.9 s, and the server saved again in 13.3 to 13.9 s.

That run was stopped in its audit, which the newcomers' cross-checks had slowed to a crawl. A fourth, at `869938c`, was stopped when one newcomer was still
asking for states six minutes after the last fault.

### The run that kept every promise

The fifth was seed 9501 at `9a03d9f5`, on six machines of 8 cores: 15 Wade servers and 37 stand-ins, 140,410 events at 303 messages a second, twelve joins, and 20 faults. **It kept all five
promises, and missed the goal of 5 s for a takeover.** [Its figures](#its-figures) are below.

- From the loss of a process to the next acknowledged message took 5.26 s at the median of 15, and 6.57 s at worst. The lease accounts for up to 3 s of that.
  Most of the rest was the first send, which [has since become about a second faster](two-databases.md#a-takeover) on one machine.
- No send failed for good. The slowest waited 14.5 s, which is about what a lost primary costs.
- Eight joins met a fault of their only resident, and took 4.8 to 14.7 s. The promise of 3 s does not cover them. Two were answered with 502 and got in at a
  retry. The four that the promise covers could speak within a second.
- The audit took 15 minutes, because scrolling back was slow. `3199d83d` has mended that.
- **The longest stall was 446 s.** The lab counts a message that a server has in `/messages`, and never put in a sync, as waiting until the clients stop looking, which was at 466.9 s. So
  this one was made at about 21.1 s, and the first newcomer's join had returned at 21.03 s. That suggests a message made just after that join, by a server that had not heard of it,
  which the newcomer put in its history and not in its timeline. It is an inference, and which rule put it there is unknown: the run's history was not kept. The checker did find every honest message shown on every server.

[One active process](two-databases.md#the-ceiling-of-one-process) takes at least three times this room's peak, so rooms do not need spreading over processes next.

### Its figures

| | median | worst | |
|---|---|---|---|
| from a lost process to the next acknowledged message | **5.26 s** | **6.57 s** | The goal is 5 s. |
| time to speak | 5.42 s | 15.3 s | It was 0.73 to 0.98 s for the four joins whose resident stayed up. |
| full state | 36.2 s | 53.0 s | |
| a send | 12.7 ms | 14.5 s | p99 11.9 s. None of 29,123 failed, and 3,810 were retried. |
| visible everywhere | 594 ms | **446 s** | p99 5.83 s. The worst is also the longest stall: probably a message that one newcomer has only in `/messages`. |
| a newcomer's peak memory | 266 MiB | 313 MiB | |

It made 140,410 events, at 303 messages a second and 1,309 µs of CPU a delivery. The resident sent 198 MB to newcomers, and its uplink peaked at 64.7 Mbit/s.
