# A watchdog, not a death signal, ends the servers

A crash of the lab must leave nothing running, paused servers included.

The usual answer is `PR_SET_PDEATHSIG`. It fires when the *thread* that started the child ends, which
in an async program can be any time. It misses grandchildren. And setting it needs `unsafe` code
between fork and exec, which makes Rust fork a lab of several GiB a thousand times in place of using
`posix_spawn`.

Instead every child joins the process group of a one-line shell, which reads a pipe from the lab and
kills the group when the pipe closes. The kernel closes it however the lab ends. When a group with a
stopped member is orphaned, the kernel sends all of it SIGHUP, so the shell ignores that. A test kills
a lab that holds one running and one paused server.

Limits avoid cgroups for the same reason that links avoid namespaces: they need root. Cores are an
affinity mask, which also makes the server size its thread pools as it would on a small machine.
Memory is the kernel's high-water mark of the resident set, checked at each sample, so a short peak
between samples is still seen. `RLIMIT_AS` would have counted reserved stacks and arenas that are
never touched.
