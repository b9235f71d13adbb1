# Links are a few shared relay processes

The lab must put 80 ms and 100 Mbit/s between up to 1,000 servers, count their bytes and cut them
apart, without root, on a kernel that has no netem, with 20,000 open files to a process. A full mesh
of 1,000 is a million connections and 125,000 requests a second, so the model's own cost decides.

Measured on 32 shared cores, with requests of 1,500 bytes and answers of 200. All but the first row
come from `cargo run --release -p wade-lab-faults --example mesh`; one run each.

| model | hosts | requests/s | model's CPU per request | its memory |
|---|---|---|---|---|
| namespaces, taps and `wirefilter` | one link | bursts of 299 | 54 µs for each link crossed | not measured |
| a relay per server | 300 | 11,000 | 206 µs | 1,252 MiB |
| 15 shared relays | 300 | 11,000 | 116 µs | 329 MiB |
| 15 shared relays | 300 | 90,000 | 69 µs | 342 MiB |
| 167 shared relays | 1,000 | 125,000 | 90 µs | 3.7 GiB |

The hosts themselves spent 60 µs a request with no model, and 83 µs behind it. The kernel's sockets
come on top: about 1.6 GiB at 300 hosts and 17 GiB at 1,000, half of it the relays'.

I expected copying packets through user space to be far dearer than relaying streams. It is not: two
`wirefilter` links cost about what one relay does, and they would give real TCP. They lost because they
need root, two packages and two processes a server, and the demo must run with none of that.

I also expected timers to be the relay's cost. A profile puts three quarters in system calls and a
third in waking the receiver alone. Fewer, busier relays are cheaper than one per server since they
wake less often, so there are only as many as the limit on files demands.

A third way, delaying inside the server through the preload library, was not built: it would charge
the model's work to the server's CPU time, which is a figure we report.

What follows from the choice:
- A host's connections are spread over many relays, so its link is a word in shared memory: the time
  at which it is next free. That is the crate's one `unsafe` line.
- A partition is one bit in two words per host. Overlapping, one-way and non-transitive partitions
  need no table of pairs.
- A relay knows a caller by its source address, which the preload library sets.
- A relayed stream has no slow start of its own, and a cold join is mostly round trips, so the relay
  models it. Otherwise a 100 kB answer would arrive two round trips early.
- The model takes 11 cores at the full mesh of 1,000. That run belongs on several machines, or
  without a model. An idle link of 80 ms measures 81.3 ms.

With 300 real servers offered 37.5 messages a second, the relays took 0.7 to 0.8 cores and the servers
11 to 14, in two samples of ten seconds. Other work had the rest of the machine and the servers fell
behind, so this shows the model's share of the cost, about 6%, and not the cost of a delivery.
