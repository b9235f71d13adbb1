# The lab runs real servers, among cheap stand-ins, over modelled links

## The problem

Claims about a federation of 2,400 need one to test in. It must run without root, on a kernel with no netem, with 20,000
open files to a process. It must be able to cut links and power, and it must share no code with the server.

## Options

### Links (`59a6fa8`)

Measured on 32 shared cores, with requests of 1,500 bytes and answers of 200. All but the first row come from `cargo run
--release -p wade-lab-faults --example mesh`; one run each.

| model | hosts | requests/s | model's CPU per request | its memory |
|---|---|---|---|---|
| namespaces, taps and `wirefilter` | one link | bursts of 299 | 54 µs for each link crossed | not measured |
| a link proxy per server | 300 | 11,000 | 206 µs | 1,252 MiB |
| 15 shared link proxies | 300 | 11,000 | 116 µs | 329 MiB |
| 15 shared link proxies | 300 | 90,000 | 69 µs | 342 MiB |
| 167 shared link proxies | 1,000 | 125,000 | 90 µs | 3.7 GiB |

The hosts themselves spent 60 µs a request with no model, and 83 µs behind it. The kernel's sockets come on top: about
1.6 GiB at 300 hosts and 17 GiB at 1,000, half of it the link proxies'.

I expected copying packets through user space to be far dearer than relaying streams. It is not: two `wirefilter` links
cost about what one link proxy does, and they would give real TCP. They lost because they need root, two packages and
two processes a server, and the demo must run with none of that.

I also expected timers to be the link proxy's cost. A profile puts three quarters in system calls and a third in waking
the receiver alone. Fewer, busier link proxies are cheaper than one per server since they wake less often, so there are
only as many as the limit on files demands.

A third way, delaying inside the server through the preload library, was not built: it would charge the model's work to
the server's CPU time, which is a figure we report.

### Power loss (`59a6fa8`)

`kill -9` leaves the page cache alone, so a server that never calls fsync passes every crash test. The lab needs a disk
that forgets, for a thousand servers, without root and without a switch in the server.

A loop device under `dm-flakey` needs root. FUSE needs `/dev/fuse` and a mount helper, and puts two context switches
into every read and write of a server whose latency we measure. Neither was built.

### The room's state (`fd1a017`)

The generator must give every event the auth events of its own ancestry, and the stand-ins must answer `/state` at any
event. In a wide graph that means knowing the state at nearly every event, and nearly every event is a merge.

Options:

- **Fork only the messages.** The state is then a prefix of one list. But no ban or power change
  is ever in flight, which is the very case that a partial join gets wrong.
- **Resolve at each merge.** On whole states ruma takes most of a second at full size. Feeding it
  only the difference is what the server does, and the lab would share the server's mistakes.
- **Make only histories whose resolution is known.** Chosen.

### Several machines (`582cb82`)

A thousand servers may not fit one machine, and a storm's fifty joiners saturate one.

The usual design is a controller that sends commands to a daemon on each machine. That is a remote shell to secure and a
protocol that grows with every kind of fault, and the controller's own delay lands in the open-loop schedule. The
opposite, independent runs merged afterwards, cannot know when the others are ready or have caught up.

## The choice

### Link proxies

- A host's connections are spread over many link proxies, so its link is a word in shared memory: the time
  at which it is next free. That is the crate's one `unsafe` line.
- A partition is one bit in two words per host. Overlapping, one-way and non-transitive partitions
  need no table of pairs.
- A link proxy knows a caller by its source address, which the preload library sets.
- A relayed stream has no slow start of its own, and a cold join is mostly round trips, so the link proxy
  models it. Otherwise a 100 kB answer would arrive two round trips early.
- The model takes 11 cores at the full mesh of 1,000. That run belongs on several machines, or
  without a model. An idle link of 80 ms measures 81.3 ms.

With 300 real servers offered 37.5 messages a second, the link proxies took 0.7 to 0.8 cores and the servers 11 to 14,
in two samples of ten seconds. Other work had the rest of the machine and the servers fell behind, so this shows the
model's share of the cost, about 6%, and not the cost of a delivery.

### An undo log

For power loss, a library is preloaded. Before a write to the data folder it appends the bytes about to be replaced to
that file's log; fsync deletes the log; after the kill the lab plays the logs backwards. Reads cost nothing. I chose
undoing over holding writes back because the files are then always what the server believes, and `mmap`, `fstat` and
locks need no imitation. The same library fills the disk, skews the wall clock and sets the source address, from a page
of memory that the lab changes while it runs.

It is C, about 300 lines, because it replaces C library functions and `open` is variadic, which stable Rust cannot
define. Bundled SQLite needs a C compiler anyway. A statically linked server would escape it, so the lab refuses one
that has not loaded it.

The tests run real SQLite in WAL mode. Under `synchronous=OFF` power loss takes five commits of fifteen and a plain kill
takes none. Under `FULL`, 24 losses in mid-stream take none that was acknowledged.

Two things are simpler than life, on purpose:
- A full disk refuses overwrites too. SQLite reuses its WAL, so a disk that refused only growth would
  often go unnoticed for the length of a fault.
- All unsynced writes are lost, never some of them, and names are durable at once. A server that
  forgets to sync a directory is not caught.

An fsync can also be given a fixed time in place of a real flush. Hundreds of servers on one disk otherwise queue behind
each other's flushes, which servers with their own disks do not.

### A room whose resolution is known

Two rules are enough. Whoever changes a piece of state has seen its previous change, and is given an extra parent if
need be. And nobody who uses a power ever loses it: the long power-level history moves a small honour between ordinary
members. Any merge then resolves to the newest version of each piece among the ancestors. An ancestry is a bit set of
which only the ragged end is stored, so the state at an event is a look-up.

That is an argument, so a test checks it. It rebuilds small rooms of versions 10, 11 and 12 with ruma alone, resolving
whole states at every merge (over 200 a room have a conflict), and compares the state and the auth events at every
event. Synapse 1.163 also joined a room of each version through stand-ins, with 30% of the live traffic changing
memberships. It rejected nothing and ended with the same state, event for event. In at least two of the three runs it
soft-failed one join, whose ban had reached it first.

Changes that do compete are resolved piece by piece with ruma (`7bd0a94`).

Founders hold up to 60 million messages, everybody else only the state and the recent past, and both must end in the
same heads. But an event's ID depends on its parents', back to the beginning.

The cheap way is to give state events made-up parents, and the founders unrelated old messages. A server that pages back
or walks the graph would then meet holes that no real founder has. So the history is one connected graph, and every
machine works out every ID. Three things make that bearable:

- An ID does not cover the signature. A message that the short form drops is hashed and never signed.
- The graph remembers only state events, recent messages and its own growing end. The whole form is
  played again from the seed straight into the file, 8,192 events at a time.
- Signing runs on all cores while one thread makes the next batch.

Between the old history and the recent peak lies a lull, in which one message cites every head. Without it the peak
would have several roots with absent parents, an import would take each to follow everything before it, and concurrent
branches would be put in a false order.

Measured on a shared 32-core machine at a load of 16 to 19, with 2,400 servers:

| history | to generate | peak memory |
|---|---|---|
| 403,000 messages, the default | 8.1 to 8.4 s (three runs) | about 600 MB |
| 5 million | 34 s, and 99 s to pipe the whole form, 3.5 GB, into `wc` | 950 MiB |
| 60 million | 376 s, and 22 minutes to pipe 39.4 GB | 945 MiB |

The last was one run at low priority with five signing threads, while the load rose to over 200. It shows that memory
does not grow with the history. No server has imported that file yet.

### Stand-ins

A *stand-in* plays a plain server. Thousands share one process and one copy of the room, and each has its own
connections, fetches keys for itself, and hides a gap as Synapse does (`fd1a017`, `4cac10c`).

Given an event without its parent, a stand-in asks the server that pushed it for ten missing events, and for their
parents one by one. Only what comes counts as delivered. Anything further back stays missing, and its heads no longer
show it, so only the origin's own push can save it. If that server does not answer, the event is not added to the graph
and the heads stay before the hole.

A copy of the room for each of 2,400 is out of the question. Each keeps only a place in the list of real servers' events
and the few that it has beyond that. Its heads are worked out from those when somebody asks.

Two things still differ from Synapse. A stand-in waits 10 s before it pulls, or every parent that is merely on its way
would be asked for thousands of times. And where the child is another stand-in's, the pull makes no request, and is
credited only when a repairing server asks for the heads. Crediting it at once would deliver every event of a busy room
to everyone, and `saved` could not fail for a server that never pushed.

Their connections are channels in one Unix socket to a link proxy (`250ab92`), since more processes would each have
needed the room: 650 MB and 20 s of CPU.

| 20 founders at 300 messages a second, before any join, cores | the lab | its link proxies |
|---|---|---|
| before, with 330 connections to each founder | 3.0 to 3.7 | 2.1 to 2.4 |
| channels, with one from every stand-in that has spoken | 1.5 to 2.7 | 1.1 to 1.3 |

Other work took half of that machine in both runs.

### A plan that every machine works out

The plan (room, keys, placement, traffic, joins, faults) is a pure function of the scenario and the seed. Each
machine computes all of it and carries out its own share. One primitive joins them: every machine offers a value and
gets back everybody's. That is the barrier, the progress report and the vote on when to stop, and since all decide from
the same values they decide alike. A run on one machine takes the same path with nobody else to wait for.

The cost is that every machine generates the whole room. Clocks are aligned by the quickest of 16 round trips, and half
of that trip goes into the history as an error that the checker allows for.

### A watchdog ends the servers (`59a6fa8`)

The usual answer is `PR_SET_PDEATHSIG`. It fires when the *thread* that started the child ends, which in an async
program can be any time. It misses grandchildren. And setting it needs `unsafe` code between fork and exec, which makes
Rust fork a lab of several GiB a thousand times in place of using `posix_spawn`.

Instead every child joins the process group of a one-line shell, which reads a pipe from the lab and kills the group
when the pipe closes. The kernel closes it however the lab ends. When a group with a stopped member is orphaned, the
kernel sends all of it SIGHUP, so the shell ignores that. A test kills a lab that holds one running and one paused
server.

Limits avoid cgroups for the same reason that links avoid namespaces: they need root. Cores are an affinity mask, which
also makes the server size its thread pools as it would on a small machine. Memory is the kernel's high-water mark of
the resident set, checked at each sample, so a short peak between samples is still seen. `RLIMIT_AS` would have counted
reserved stacks and arenas that are never touched.

### Quick enough to use between two changes (`9ca0692`)

Speed work means running `lone-join` again and again, and most of a run was not the join. Measured on 32 shared cores at
a load of 25 to 110, so wall times are upper bounds. The room is full-size.

| | before | after |
|---|---|---|
| generating the room | 13 s | 7 to 10 s |
| importing it, three founders at once | 70 s | 1 to 4 s from the cache |
| the audit | 2 to 10 s | the same |
| the check of one history of 12,000 events | 90 s, about 135 s of CPU, 4.3 GB | 24 s, 63 s of CPU, 3.3 GB |
| the check of 10.5 million pushes in a small room | 29 s, 2.6 GB | 14 s, 0.28 GB |

**Each founder still imports for itself.** A data folder records whose it is, and which events and members are its own.
To clone one the lab would have to edit the server's tables, and it would then be testing a folder that no server ever
wrote. So `--cache` keeps one folder for each founder, named by the room's heads, the founder and the importing program.
The heads hash the whole history, so a change to the generator cannot leave a stale entry. Whoever is changing the
server has a new program every time, hence `--import-with`. That failed within ten minutes, when pages got checksums,
and it failed loudly.

The room itself is not cached. What is left of its time is small beside the load, and it would need a file format for
the generator's graph.

**Stand-ins and links have no hot spot.** With 2,400 pushes a second to eight servers, a push and the sync that it
causes cost about 290 µs in the lab and 160 µs in the link proxies, which made 11 system calls for it. No part stood
out: signing was a tenth. In `lone-join` a quarter of the lab's time is TLS handshakes, with 1,700 new connections a
second. What could go without a change on the wire went: stand-ins check an event's signature once for all who get the
same bytes, an idle link proxy no longer wakes every 10 ms, and a storm on one machine has 54 link proxies and not 170.
With the three founders of `lone-join` alone, the links went from about 0.9 cores to 0.7, one run each.

## What failed

**The generated graph was too narrow.** Servers are points on a square, and each builds on the heads that have reached
it. I expected the rate times the mean delay, 30 heads at 100 ms, and wrote a test that demanded more than 8 parents an
event. It failed: at full size the median was 8. A few servers do much of the talking and see their own events at once,
which ties heads off. The paper model of a direct mesh agrees, with a median of 12 heads and 133 ms until an event is
visible. So the default delay is now 150 ms, at which about half of the peak's events cite the most allowed, ten, and
the live graph has 15 to 28 heads. The test now holds the full-size shape to the model's range.

I expected hashing to dominate the generator's one sequential thread. It is 7% of it, and the allocator is 40%.
Overlapping the signing, and no longer freeing events on the signing threads, took 9.1–9.9 s down to 8.1 to 8.4 s. An
allocator other than glibc's is the next thing to try.

The link proxies were sized on a benchmark in which each server holds one connection to each peer. The first storm and
the first run of 300 real servers were both void: the link proxies ran out of files.

- **First guess: too few link proxies.** All 17 stood at their 20,000 files, so they became 49. The next run
  failed within 30 s, with the fullest link proxy at 17,219 files and the emptiest at 1,741.
- **The load is skewed, not just large.** A server that is behind asks an event's origin for its
  parents, on many connections at once, and origins are Zipf. One link proxy held all the callers of a
  host. Now 16 link proxies listen for each host and the kernel spreads the callers (`SO_REUSEPORT`). Links
  were already kept in shared memory, so nothing else changed. With half a million sockets open the
  fullest link proxy had 6,529 files and the emptiest 4,259.
- **A silent server never hangs up.** When a caller gave up on one, the link proxy passed the close on and
  waited for an answering close for ever. It now lets go after 20 s.

**Stand-ins shared connections.** In a storm 2,330 of them talk to 70 real servers, which is 163,000 connections each
way. At first they lent each other connections, and closed them beyond about 4,000.

Measured on the full-size graveyard room, with 300 events a second pushed for 30 s to 70 destinations in a second
process, on a 32-core machine at a load of 30: 21,000 deliveries a second took 2.9 cores, 8,983 files and 1.3 GiB.
Nothing was retried, and the backlog, sampled every 5 s, was once 14,127 and otherwise under 900. My first attempt put
the 70 destinations in the same process, where the two budgets together overran the limit on files: a budget is for one
shard, and a process should hold one.

Closing connections made a third of a resident's CPU go on TLS, and a shortage of connections could pass for a slow
server. With channels on one runtime the stand-ins then fell 4 s behind on 6 cores of 32, for a reason that I did not
find. With a thread for each proxy they slip by under 10 ms. Between machines each connection was a real one, 228,000
sockets on one machine of eight, until those were bundled too.

**Stand-ins lied by accident.** A slow clock made an old name win a merge, the stand-ins took the newest, and 15
newcomers believed them. Resolving whole states under their lock then made them 14 s late instead of 0.3 s. I suspected
my short cut for two more bad runs, but in those the admin who should have left had been drawn for a change of name,
which made 108 forgeries valid.

**The check was not slow where I looked first.** I expected the millions of syncs. Nine tenths of it were the twelve
merges that are repeated on whole states: copying and hashing 400,000 strings for the auth chain of each input, on two
threads where four were meant. The chains are still walked whole, but what is in all of them is now left out before ruma
does the same. Three quarters of what remains is those merges, and to cut that would be to check less. The memory of a
long run was the pushes, of which the verdict needs two facts for each event: the first receipt, and whether any was on
a disk that lasted.

**The lab fell behind its own schedule.** One run sent 7,968 of its 12,000 acts, the last 14 s late, and seemed to
settle in two seconds. It had waited for a timer before each act.

**Two mistakes in the lab.** Every lab pinned its first server to cores 0 and 1, so several on one machine starved each
other while half of it was idle; my first three rounds of figures were worthless. And every certificate was on P-384,
our library's default, whose arithmetic was among the top entries in a joiner's profile. Servers now have P-256 keys,
under an authority that keeps P-384.

## Whether it still stands

Yes. A whole storm needs several machines: a founder takes a third of a core, a newcomer 0.5 to 0.7, and the lab a
quarter of the whole. [docs/lab.md](../docs/lab.md) says how to use it.

## Showing a storm's troubles on one machine

Twice the storm was broken while every scenario on one machine passed. All figures here are single runs on four cores of an overloaded machine.

**Slow peers.** `slow-link` on a stand-in would not do: it excuses nothing, and at 400 ms a round trip, a first message cannot reach such a witness in 3 s. So `crawl` is a misbehaviour, like `stall`, and each request waits up to 15 s.
In `storm-among-the-slow-short`, `9ad26035` had full state after 9, 10, 60 and 62 s, against an aim of 45, and the last two only once the faults were over. A build with the fix of ruling 33 took 16 to 26 s.
It has no notary, since one would give the keys that the stalled servers withhold.

**Hand to hand.** On `9ad26035` a resident that has just turned full answers a join with 404, while it awaits its witnesses. The lab's user took that as final, so there was no time to report. It now asks again.
Joins through residents that were restarting, had just restarted or had an old disk were heard in 1.1 to 1.3 s.

**Light origins.** The prototype had stand-ins push to one real server, which was patched to gossip plain servers' events. A lab must not need a patched server. Having the stand-ins announce gossip would make the real servers choose them as neighbours.
But a server passes on whatever came by a stream, so one stand-in is a guest of three founders and streams them everything. `light-1000` gave 665 µs a delivery and 161 MiB, of which 102 are private. A thousand real servers gave 729 and 180.
The first version recorded no pushes, and the checker rightly found nothing to judge.

**Private memory** is reported, and `memory_mib` is still held to all that is resident, so that no limit has become looser.
