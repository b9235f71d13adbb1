# The simulator lies beneath the server, and not inside it

## The problem

Fetching, delivery and repair are state machines so that a simulator can drive them. But a simulator of the machines
alone needs a mock of everything between them, and most of what can go wrong lies between them: a commit beside a sync,
a restart in the middle of a join. It would also fall behind with each new feature.

## Options

Only the third was built (`a6a0189`).

- **Drive the machines through mocks.** Fast, and blind to the wiring.
- **One thread, with tokio's paused time.** Every `spawn_blocking`, the commit thread and the writers of long
  answers would need a seam that runs them inline, and everyone would have to use it for ever. A blocking read
  would then be atomic, which is exactly what it is not in production.
- **Keep the threads, and let only one run.** Chosen. The simulator's binary defines the C library's `syscall`,
  `clock_gettime`, `getrandom`, `pthread_create` and a few more. Every lock, channel and timer in Rust ends in a
  futex, so a thread that waits hands a baton to another, drawn by the seed. When all wait, the clock jumps to the
  first deadline. Hash maps and `rand` get their seeds from `getrandom`.

The doubt was the cost of the baton. Two threads on one core passed it 200,000 times in 0.22 s, so each seed is pinned
to a core. That also makes every machine look alike to a server that counts its cores.

## The choice

The server gained two things: a `Network` that may stand in for the internet, and `Embedded`, which starts the usual
wiring on a given database. It has no switch for tests.

Replacing a C function cannot be done safely. It is all in `kernel/calls.rs`, in a binary that no server links. If a
dependency one day waits in some other way, the test that runs seeds twice fails, or the seed hangs.

A log line that is disabled does not evaluate its arguments, and some look at the clock, which draws from the seed. So
all lines are always enabled, and only their printing is optional.

A crash cannot simply stop a server's threads: they may hold a lock of the process, such as parking_lot's table. Instead
they are cut off from disk and network in one instant, and then wind down unseen.

What it found is in the [table of bugs](bugs.md), and in
[the first sweeps](#the-first-sweeps).

## What failed

I hoped to halve what a seed costs, and found nothing to cut. Of 32 seeds' CPU time the kernel has 20%, mostly for the
baton, `malloc` and `memmove` about 13%, and curve arithmetic about 6%. No function has more than 7%. There are no
passwords to hash. Twelve seeds took 14.6 CPU seconds on a very busy machine, 14.5 with glibc's allocator tuned, and 8.7
without the silent hour and the audit, which we will not give up.

Chunks were never used, since no room had 256 members. That threshold is now a setting. Of the 200 usual seeds, 126 use
chunks, 124 gossip and 45 delegates.

We gave each failing seed a mechanism of its own. Three causes explained 48 of the 50 failures, and no sweep came out
clean until those were fixed by rule. A seed does not find its bug on the next build, so these are their stories:

| seeds | test |
|---|---|
| 700001853, 700006822, 700012228, 52003056, 53003949 | `a_user_whose_ban_is_undone_after_their_server_has_gone_is_back`, `a_user_banned_by_a_moderator_who_was_banned_meanwhile_is_back_and_the_moderator_is_out` |
| 700014261 | `a_rejected_event_that_only_one_server_has_reaches_the_others` |
| 700017749 | `a_join_that_only_its_dead_resident_had_is_pushed_by_the_joiner` |
| 52011645 | `a_shallow_branch_counts_once_it_is_merged_whatever_its_clock_says` |
| 910002579 | `a_message_is_shown_though_our_state_does_not_have_its_senders_join_yet` |

Sweeps of 1,500 seeds then made us think that we were nearly done. Those of 10,000, under the stricter checks, failed about one seed in 250,
and no class had more than a third of those. Some were faults of the checks, which are [disputed](the-checker.md) and never changed by whoever changes the server.

## A generator for each server, link and purpose

One generator chose threads, preemptions, hiccups and random bytes for all, so one more lock anywhere changed every later key and delay. Each server now has one for each purpose, and so has each link.
The next thread is chosen in two steps, first the server and then its thread, and a step with one outcome draws nothing. Time stands still while anybody runs, and a packet takes a millisecond or more, so mostly only one server can run.

We did not build a priority for each thread, drawn when it wakes: a thread that draws badly would wait behind one that yields in a loop, for a time with no finite mean.

It limits the spread of a change and cannot end it. The clock is shared, each look at it costs a microsecond, and an event's ID depends on its time. We have not measured how many seeds keep their story across a change.

## Whether it still stands

Yes. [docs/simulator.md](../docs/simulator.md) says how to use it.

## The first sweeps

All seeds were fresh. *Biased* ones had mostly clock jumps or partitions, and in most people left five times as often.
They failed about four times as often as the usual ones, and mostly for the same reasons.

| build | usual | failed | biased | failed |
|---|---|---|---|---|
| about `92ee450` | 3,410 | 1 | 4,744 | 5 |
| `450b99b` | 1,122 | 0 | 1,840 | 0 |
| `79ebd0d` | 693 | 0 | 1,261 | 3 |
| drafts between that and the next | 4,669 | 3 | 5,093 | 12 |
| `9d8c6b9` | 3,715 | 1 | 601 | 0 |

| cause | seeds | |
|---|---|---|
| a false head stayed, or a true one was not raised | 12 | fixed ([the join boundary](the-join-boundary.md)) |
| order across participations | 3 | fixed |
| only the server that sent a boundary event knew the state before it | 2 | fixed ([the join boundary](the-join-boundary.md)) |
| a gap no longer sought, or an event whose ancestors were lost | 4 | see [repair](repair.md#what-failed) |
| a witness with an old state keeps a user out | 2 | open |
| a rejected event is not passed on | 1 | open |
| the audit asks a passive server too early | 1 | open |

At `7a4a8e4` nine of the seeds from 700,000,000 to 700,020,000 failed, all in `saved`; 700014261 and 700017749 were among them. At `736b8f4` three of 23,000 did.

The checks then became much stricter, and the seeds gained their twists. Between these builds five faults of the checks were mended too.

| build | twists | seeds | failed |
|---|---|---|---|
| `d04dcfb` | four of the nine | 9,000 | 35 |
| `8ff1344` | seven, and in 4,000 seeds all nine | 13,000 | 44 |
| two drafts before `08b4643` | seven, and all nine | 4,000 and 3,600 | 9 and 10 |
| `08b4643` | all nine | 3,000 | 8 |
| `8e56230` | all nine | 12,000 | 19 |
| `3cd78a1` | all nine | 8,000 | 16 |
| `c66eaad` | all nine | about 9,600 | 8 |
| about `3ef0b77` | all nine | about 5,850 | 5 |
| `4614a26`, which also checks the order of `/messages` | all nine | 15,000 | 14, and 9 of them in that check |
