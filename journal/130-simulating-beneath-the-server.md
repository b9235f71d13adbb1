# The simulator lies beneath the server, not inside it

## The problem

Fetching, delivery and repair are state machines so that a simulator can drive them. But a simulator of the
machines alone needs a mock of everything between them, and most of what can go wrong lies between them: a
commit beside a sync, a restart in the middle of a join. It would also fall behind with each new feature.

## Options

- **Drive the machines through mocks.** Fast, and blind to the wiring.
- **One thread, with tokio's paused time.** Every `spawn_blocking`, the commit thread and the writers of long
  answers would need a seam that runs them inline, and everyone would have to use it for ever. A blocking read
  would then be atomic, which is exactly what it is not in production.
- **Keep the threads, and let only one run.** Chosen. The simulator's binary defines the C library's `syscall`,
  `clock_gettime`, `getrandom`, `pthread_create` and a few more. Every lock, channel and timer in Rust ends in a
  futex, so a thread that waits hands a baton to another, drawn by the seed. When all wait, the clock jumps to the
  first deadline. Hash maps and `rand` get their seeds from `getrandom`.

The doubt was the cost of the baton. Two threads on one core passed it 200,000 times in 0.22 s, so each seed is
pinned to a core. That also makes every machine look alike to a server that counts its cores.

The server gained two things: a `Network` that may stand in for the internet, and `Embedded`, which starts the
usual wiring on a given database. It has no switch for tests.

## The `unsafe`

Replacing a C function cannot be done safely. It is all in `kernel/calls.rs`, in a binary that no server links.
If a dependency one day waits in some other way, the test that runs seeds twice fails, or the seed hangs.

## Two traps

A log line that is disabled does not evaluate its arguments, and some look at the clock, which draws from the
seed. So all lines are always enabled, and only their printing is optional.

A crash cannot simply stop a server's threads: they may hold a lock of the process, such as parking_lot's table.
Instead they are cut off from disk and network in one instant, and then wind down unseen.

## The first thing that it found

A commit can fail and be on disk all the same. The room then reloaded a position that the store had never
announced, and every waiting sync spun until the next commit: 4 of the first 100 seeds never ended. The room now
commits once more before it goes on, which also makes sure that the doubtful commit is synced.
