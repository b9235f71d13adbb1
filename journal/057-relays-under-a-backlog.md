# The link model has to survive servers that fall behind

The relays were sized on a benchmark in which each server holds one connection to each peer. The
first storm and the first run of 300 real servers were both void: the relays ran out of files.

- **First guess: too few relays.** All 17 stood at their 20,000 files, so they became 49. The next run
  failed within 30 s, with the fullest relay at 17,219 files and the emptiest at 1,741.
- **The load is skewed, not just large.** A server that is behind asks an event's origin for its
  parents, on many connections at once, and origins are Zipf. One relay held all the callers of a
  host. Now 16 relays listen for each host and the kernel spreads the callers (`SO_REUSEPORT`). Links
  were already kept in shared memory, so nothing else changed. With half a million sockets open the
  fullest relay had 6,529 files and the emptiest 4,259.
- **A silent server never hangs up.** When a caller gave up on one, the relay passed the close on and
  waited for an answering close for ever. It now lets go after 20 s.

The runner also used to learn of this only after the audit. It now ends a void run at once.
