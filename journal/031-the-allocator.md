# mimalloc, without huge pages and without a purge delay

The lab puts hundreds of servers on one machine, so what an idle server holds matters as much as
its speed. Release builds, one run each, on a busy machine. Memory is anonymous resident KiB; CPU
is user time for `wade import` of the Riverbend room (403,000 events).

| allocator | just started | 15 s after five registrations | import |
|---|---:|---:|---:|
| glibc | 1,008 | 59,688 | |
| glibc, mmap threshold fixed at 1 MiB | 1,008 | 1,308 | 57.0 s |
| jemalloc | 1,980 | 2,748 | 47.0 s |
| mimalloc | 7,080 | 29,788 | 44.5 s |
| mimalloc, no huge pages | 1,788 | 23,268 | |
| mimalloc, no huge pages, no purge delay | 1,776 | 2,492 | 49.0 s |

We were wrong twice. Measured straight after the start, plain glibc wins, but Argon2 takes 19 MiB
for each hash, and once glibc has freed one such block it serves the next from an arena that keeps
it. Fixing its threshold cured that, and we kept it until there was real work to time: it took a
sixth more CPU than the last row.

jemalloc is as good with no tuning, but its build needs `make`, and `cargo demo` promises to need
only Rust and a C compiler. So it is mimalloc, at the price of one `unsafe` call before any thread
starts. The safe way to say the same is a variable in the environment, which every operator would
have to know about. That variable still wins: `MIMALLOC_PURGE_DELAY=1000` trades memory for CPU.
