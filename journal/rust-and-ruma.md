# Rust, on ruma, in one small process

## The problem

**A thousand real servers must fit on one machine,** or claims about a federation rest on a model. A minimal Rust server
with TLS idles in under 6 MiB. Synapse needs 188 MB for a room a hundredth of our size, and 2 to 3.6 GB for the whole
one.

## Options

**The rules that servers must agree on should not be ours.** ruma has the identifiers, endpoint types, canonical JSON,
redaction, authorization rules and resolution for every room version, and other homeservers run on it. Go has an
equivalent in gomatrixserverlib, and would have been the second choice; we could not obtain it to try, and Go cannot
make partial and full state different types as cheaply.

## The choice

Rust, ruma, tokio and axum (`28e3402`). Where ruma and Synapse disagree we [follow Synapse](following-synapse.md). Four
smaller decisions keep the process small and hard to misuse.

### A handler names its caller (`1340432`)

The worst bug an endpoint can have is to forget who is asking, and with a hundred of them somebody will. Middleware on a
group of routes moves the mistake to the grouping; an extractor that each handler may or may not take leaves it where it
was.

ruma already records each endpoint's authentication scheme as a type. So a handler is `fn(state, caller, request)`, and
`Routes::serve` requires `Caller: Satisfies<Request::Authentication>`. `Anyone` does not satisfy `AccessToken` or
`ServerSignatures`, so the forgetful handler does not compile. The same request type gives the method and every path the
endpoint has had, so no path is typed by hand. Routes that ruma does not know escape the check, which is why the table
can be walked by a test.

- **The caller is established before the body is parsed**, so a stranger learns nothing from our
  parse errors and costs us no parsing.
- **A request that changes something runs in its own task.** hyper drops a handler's future when
  the connection closes. For a long poll that is just right. For a join it would stop between
  `send_join` and the commit, with the resident believing in a member that we have forgotten.
  Shutdown uses the same split: reads are cut at once and writes get three seconds.
- **`/login` is parsed by us.** Reading ruma-client-api 0.25.2 showed that its `LoginInfo` indexes
  the body by `"type"`, which panics on `{}`.

### The allocator is mimalloc (`1340432`)

The lab puts hundreds of servers on one machine, so what an idle server holds matters as much as its speed. Release
builds, one run each, on a busy machine. Memory is anonymous resident KiB; CPU is user time for `wade import` of the
Riverbend room (403,000 events).

| allocator | just started | 15 s after five registrations | import |
|---|---:|---:|---:|
| glibc | 1,008 | 59,688 | |
| glibc, mmap threshold fixed at 1 MiB | 1,008 | 1,308 | 57.0 s |
| jemalloc | 1,980 | 2,748 | 47.0 s |
| mimalloc | 7,080 | 29,788 | 44.5 s |
| mimalloc, no huge pages | 1,788 | 23,268 | |
| mimalloc, no huge pages, no purge delay | 1,776 | 2,492 | 49.0 s |

jemalloc is as good with no tuning, but its build needs `make`, and `cargo demo` promises to need only Rust and a C
compiler. So it is mimalloc, at the price of one `unsafe` call before any thread starts. The safe way to say the same is
a variable in the environment, which every operator would have to know about. That variable still wins:
`MIMALLOC_PURGE_DELAY=1000` trades memory for CPU.

### Settings are taken one by one (`1340432`)

The obvious way is a struct with `deny_unknown_fields`. It fails three ways. Serde knows only the section it is in, so
it cannot say that `rate_limits` under `[client]` belongs under `[limits]`. A variable has no type, so
`WADE_ROOMS__DEFAULT_VERSION=10` must be guessed to be text and `WADE_LIMITS__RATE_LIMITS=false` not. And the error does
not say whether the file or the environment was at fault.

So the code asks for each setting by its full name and type. A variable is tried as text, then as TOML. Whatever nobody
asked for is unknown, and the names that were asked for are the list to suggest from, so no second list can go stale.
Unknown names are reported before missing ones, because `servername` is a typo and not an omission.

An unknown `WADE_` variable is an error only if it has a section or is near a real name: Kubernetes sets `WADE_PORT` for
any service called wade.

In token mode without a token, the server makes one in its data folder. Closed by default would be as safe, but the
first user would need a second command before they could register.

### The pool of blocking threads is small (`a59b628`)

To see it: 300 connections asking for `/messages` 20 times each, of a server held to two cores. Three runs each, on a
machine too busy for the times to mean much.

| | threads | peak RSS |
|---|---:|---:|
| one pool of 512 | 432 to 516 | 124 to 141 MiB |
| a pool of 24, and a new thread for each streamed answer | 28 afterwards | 39 to 44 MiB |
| a pool of 24, and a second pool for streamed answers | 85 to 104 | 44 to 47 MiB |

A small pool is safe only if nothing in it waits for long, or for another of its tasks. Streamed answers wait for their
readers, so they had to leave it. Every sync is streamed, and we did not want a thread started for each, so they have a
pool of their own.

## What failed

**The allocator.** We were wrong twice. Measured straight after the start, plain glibc wins, but Argon2 takes 19 MiB for
each hash, and once glibc has freed one such block it serves the next from an arena that keeps it. Fixing its threshold
cured that, and we kept it until there was real work to time: it took a sixth more CPU than the last row of the
allocators' table.

**Threads.** We had capped the async threads at four, seen six threads in an idle server, and thought the matter closed.
Then a machine under heavy lab load ran out of process IDs. Reading the database, checking a request's signature and a
room's writer all borrow from tokio's blocking pool, which starts a thread whenever none is idle, up to 512. A server
that is short of CPU therefore starts one for each request that it is behind on, which leaves it shorter still.

## Whether it still stands

Yes. The tables above are from a busy machine, and the allocator's has one run for each row.
