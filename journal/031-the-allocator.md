# Keep the system's allocator, and tell it one thing

The lab puts hundreds of servers on one machine, so what an idle server holds matters as much as
its peak. A release build, four async threads, anonymous resident memory in KiB, one run each:

| allocator | just started | 15 s after five registrations |
|---|---:|---:|
| glibc | 1,008 | 59,688 |
| mimalloc (crate 3.7) | 7,080 | 29,788 |
| jemalloc (crate 0.8) | 1,980 | 2,748 |
| glibc, mmap threshold fixed at 1 MiB | 1,008 | 1,308 |

A measurement straight after the start would have chosen plain glibc, and been wrong by a factor
of sixty. Argon2 takes 19 MiB for each hash. When glibc frees a mapped block it raises its mmap
threshold to that block's size, so later hashes come from an arena, which keeps them.

jemalloc cures that, but its build needs `make`, and `cargo demo` promises to need only Rust and a
C compiler. Fixing glibc's threshold is smaller still. It costs one `unsafe` call, `mallopt`, made
before any thread starts. The safe way to say the same is a variable in the environment, which
every operator would have to know about.
