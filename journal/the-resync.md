# The state comes in signed chunks, which newcomers pass on to each other

## The problem

A resident sent every newcomer 19 MB of IDs and then the whole state. In a storm that is gigabytes from a 100 Mbit/s
link ([the baseline](the-job.md#in-the-lab)), and a crash or a dead resident meant starting again.

## Options

A storm at a tenth of the size: 240 servers in the graveyard form, 40,000 events, twelve newcomers in two clumps through
two residents, 11 messages a second. One run each of the code of `1a63a04`, with the first two rows switched by hand.
The bytes include live traffic. The machine's load was over 200 on 32 cores, so the times say nothing, and all were 35
to 48 s.

| | sent by the two residents | their CPU | a newcomer received |
|---|---|---|---|
| one gzip stream of `/state` | 80 and 77 MB | 11.0 and 8.6 s | 14.7 MB |
| chunks, all from the resident | 50 and 48 MB | 5.6 and 7.0 s | 9.6 MB |
| **chunks from earlier newcomers** | 32 and 20 MB | 6.5 and 4.7 s | 9.1 MB |

The first two grow with the newcomers and the third need not: a resident must send one copy, and sends more only when a
seeder is late, as on that machine they often were. The busiest newcomer sent 17 MB. With a resident killed for 25 s in
the middle, all twelve had full state within 19 s and all five promises held. The stream stays, for plain peers.

### The chunks' format (`46dac81`)

The estimate before any code was 104 MB for compressed JSON and 65 MB for binary. I expected the processor to be the
limit and the difference not to matter, so the first chunks were lines of JSON under zstd (`ce508df`). Then the store
learned to pack events ([the store](the-store.md)), and the binary form cost a hundred lines: the same packing, with an
event's place in the chunk where the store has its number.

All that a newcomer received until it had full state, at 11 messages a second, one run each:

| | a tenth of the room, median of 12 | the whole room |
|---|---|---|
| JSON and zstd | 11.7 MB | 115 MB, with a change of state source |
| binary and zstd, oldest first (`1a63a04`) | 9.1 MB | |
| **binary and zstd, chain by chain** (`3f43698`) | 8.1 MB | 79 MB |

The newcomer's CPU did not differ by more than the noise: 6.3, 7.1 and 6.1 s at a tenth, at loads of 150 to 240 on 32
cores. Binary stays because chunks are paced: at 8 MB/s, JSON alone would use 14 of the 20 s that a resync is allowed.
Most of what is left is signatures and the IDs of parents, which do not compress.

### A plain peer can only give `/state` (`bc538c3`)

`/state` for the Riverbend room is over 300 MB, in no useful order, and a small server has 1 GiB. A resident that
ignores `omit_members` sends the same in answer to `send_join`.

An event can be stored only after its auth events, and checked only with its server's key. Taking events as they stream
in would mean holding back most of them, and finding the 2,400 keys one at a time. Asking for each event by ID would be
400,000 requests. We built neither.

So the answer goes to a nameless file in the data folder. A first pass keeps 40 bytes for each event and the set of
keys, and believes nothing it reads: a false depth only makes an event wait. All the keys are then sought at once, and a
second pass verifies in order of depth on all cores but one. Every answer to `send_join` takes this path, however small,
so the rare case is not a separate and less tested one. On loopback a partial join of that room returns in 0.06 to 0.27
s.

After a crash the file is gone and the answer is fetched again. Events already held are parsed but neither verified nor
stored. Keeping the file would save the download, and cost a format to maintain and to clean up after; chunks named by
their events will do that better.

## The choice

Between Wade servers the members come as a *snapshot*: binary chunks, listed in a *manifest* and signed by the server
that supplies the state (`46dac81`).

A chunk is a subtree of the state trie, named by its digest. The manifest then costs a walk over a few hundred nodes,
and chunks are packed as they are asked for. Two state sources' snapshots differ only where members have changed, so
what was gathered survives a change of state source. The progress of a resync is just the trie so far, and survives a
crash.

A stored chunk would also have kept a name that was redacted later, for good, since the newcomer never sees that
redaction. The manifest lists those events, and the newcomer redacts them.

### Who draws on whom

There is no gossip about who has what. A state source names the five servers that asked before, and all fetch in the
same order, so a seeder either has a chunk or soon will. Chunks wait in a file and not in memory, which lets the
download, the search for keys and the checking each go at their own speed.

Oldest first is the obvious order in which auth events come first. In the first profile the room's writer took 46% of
the newcomer's CPU, and 15% of the whole went on loading events that it had stored a moment before: the cache resists
scans, and a resync is one. Now each member follows straight on its own earlier events, so those are mostly in the same
batch, and the trie is written from what the parser already knows.

A parsed event takes about twenty times the memory of its record. Reading a chunk 256 events at a time, where three had
been parsed whole, took a newcomer's peak at a tenth of the size from 150 to 116 MiB.

### From a plain resident (`46dac81`)

The first version checked events in order of depth, in which 2,400 keys take turns. A key's table pays only if the key
is used again soon, and only 96 are kept. Checking signatures server by server and storing by depth would have meant a
third pass, and no overlap of the two. But nearly every member event cites only the room's own state and its sender's
last. So the first pass marks the users whom anybody else may cite. Their events go first, by depth, and the rest go
server by server.

The first pass also gives serde_json slices of a window, where it had fed it single bytes from a reader. It is now 2% of
the profile.

Through the [referee](the-job.md), at `376c7b4`, the whole room at 2 messages a second took 67 s, 57 s of CPU and 260
MB, on a machine at a load of 150 to 180 on 32 cores. CPU time is itself inflated there, and includes answering the
referee's own requests for all members (15%). **The goal of 25 s on two cores has not been shown.** At a quarter of the
size the profile was flat: signatures 23%, holding 20%, parsing 9%, looking the listed IDs up again 9%, commits 8%. A
plain resync still draws on one server, and asks for `/state` only once `/state_ids` has come (ruling 10).

### To a plain newcomer (`862376b`)

`/state` for the generated Riverbend room is 271 MB and `/state_ids` 19 MB. A resident has 1 GiB, and in a storm 25
joiners. Both are written from the store as the peer reads them, and the server's peak memory over 52 joins and these
four answers was under 200 MiB. On two cores `/state` took 2.5 to 2.8 s and `/state_ids` about 1 s.

That leaves the uplink: 25 times 271 MB at 100 Mbit/s is nine minutes, of the ten that are promised. Every peer
understands gzip, so it is used when asked for. On 67 MB of generated events, one run each:

| | ratio | MB/s |
|---|---|---|
| flate2's default backend, level 1 | 2.9 | 180 |
| the same, level 2 | 3.2 | 60 |
| zlib-rs, level 1 | 2.5 | 230 |
| zlib-rs, level 2 | 3.2 | 155 |

Level 1 of the backend that we already have takes nearly all the gain. It raised `/state` on loopback to 3.5 and 5.1 s,
where nothing is gained; on a small server's link it should bring nine minutes down to about three.

Sixteen whole states are sent at once, four at most to one server, and the rest wait. They are not refused, because
Synapse abandons a resync after one round of errors. The answer to a partial `send_join` (446 KB here) never waits
behind them, since a user is waiting for it.

Sixteen whole states at once could take all of a small resident's uplink and both its cores. Sending fewer would leave
Synapse waiting for its first byte until it gave up. So they all go on, and share one pace with the chunks: 8 MB/s, two
thirds of a small server's link, with three bytes of JSON counted as one. That bounds the CPU too. By arithmetic, 25
plain newcomers then take six minutes, and one alone takes 12 s even on loopback. This was not measured in a storm, and
the pace is not yet a setting.

### Where the time goes (`b524070`, `7639854`)

One small newcomer in the graveyard form at 11 messages a second, at loads of 130 to 160 on 32 cores, so that it had
well under one of its two cores: full state after 58 to 75 s in four runs, and 50 to 78 s of CPU. The profile was the
same in the two runs that had one: signatures 26%, holding 22%, unpacking and parsing 10%, commits 8 to 10%, the trie
4%. So the spread is the machine's, and **the goal of 20 s has not been shown**. At 300 messages a second that machine
could not keep even the residents up with the room.

`lone-join` at full size had taken 47 to 57 s to reach full state, with 72 to 86 s of the newcomer's CPU. Twenty seconds
on two cores allows 40. I expected one large part to remove. **There is none, and the goal is still not met.**

The newcomer's profile at `d0c32c7`, in seconds of CPU out of 68:

| | |
|---|---|
| the chunks' signatures | 13.3 |
| holding their events: auth rules, packing, looking up IDs | 11.8 |
| unpacking and parsing them | 5.3 |
| commits | 5.4 |
| TLS and connections, mostly for 2,400 keys each way | 6.8 |
| adding 12,600 live events to the graph | 4.6 |
| the re-authorization | 1.2 |

The rest is the live events' requests, their signatures, and threads waking each other. Across all of it, 5 s are the
allocator waiting for memory that another thread freed. All that comes after the last chunk takes under 2 s.

#### What changed

- **Checking takes every core.** One had been left to live traffic, which has threads of its own anyway. From ten seconds
  after the join, the median push to the newcomer took 112 to 209 ms, and to the founders 102 to 321.
- **A batch is unpacked, parsed and verified in one go**, on one thread, where it took three. Signatures fell to 10.9 s.
- **A chunk's events stay out of the writer's caches**, their parents are not searched for on disk, and its members are looked up
  in the turn that holds them. Holding fell to 8.4 s. A parent that is not at hand costs the 32 bytes of its ID, and the
  newcomer's disk is 141 MB.
- **Small things, not measured alone.** A join no longer has the power levels cut down for rules that never read them. A pending
  child does not ask for its ten parents anew each time one of them moves. We offer the cipher suite with SHA-256 first,
  since SHA-384 was a sixth of what TLS cost a resident.

| | seed | joined | heard | full | CPU | memory |
|---|---|---|---|---|---|---|
| `d0c32c7`, under `perf` | 1 | 1.56 s | | 41 s | 68 s | 263 MiB |
| `1902614`, under `perf`, with under half of its two cores | 1 | 1.25 s | | 78 s | 65 s | 295 MiB |
| `6cfd799` | 22047 | 1.33 s | 2.55 s | 39.7 s | 59.5 s | 286 MiB |
| `6cfd799` | 22048 | 1.13 s | 1.73 s | 42.3 s | 67.5 s | 281 MiB |

These builds had no LTO, and the machine's load was 100 to 150 on 32 cores throughout, so the same code differs by more
than the changes do. Only the profiles' parts are evidence of a gain. From a plain resident on loopback, full state took
44.6 s and 65 s of CPU at a load of 100.

| `lone-join`, alone on 8 cores | seed | full state | CPU | memory |
|---|---|---|---|---|
| bulk key queries, under `perf` | 7101 | 37.7 s | 55 s | 346 MiB |
| and the above | 7101 | 32.3 s | 56 s | 337 MiB |
| | 7102 | 39.9 s | 62 s | 345 MiB |
| | 7103 | 26.4 s | 44 s | 343 MiB |

**Neither goal is met.** The two cores are now busy, so 20 s needs a third less work. In a profile of 48 s, signatures
took 11.6, holding 8.1, parsing and looking up 6.3, and commits 5.6. Nothing else that I could see was worth over 2 s.

### Members are stored as they came

With signatures [in vector lanes](signatures.md#eight-at-a-time), the largest part was the writer's. It authorized each parsed event, packed it again, and freed some twenty allocations that another thread had made.

Now 32 events at a time are unpacked, verified, authorized and dropped on one thread. The writer gets each one's hash and the bytes that it came in. It checks only that the event is new and that nothing it cites is rejected.
Any event that is not so plain is parsed again and goes the usual way, so no chunk is a special case. A peer's packing is kept only if it gives the very JSON that was verified, and its names read the same without unpacking.

| newcomer's CPU seconds, full-size room, 30 messages a second | before | after |
|---|---|---|
| signatures | 13.7 | about 5 |
| unpacking and parsing, and before also a look-up of each ID | 7.4 | 4.8 |
| authorizing beside the parser | | 4.4 |
| the writer, without commits | 10.1 | 2.4 |
| commits | 5.1 | 4.7 |
| these together | 36.3 | about 21 |

These are one profile each, at loads of about 70 and 140 on 32 cores. TLS handshakes, which did not change, cost twice as much in the second.

**On a quiet machine the whole gain is much smaller than these profiles suggest.** `lone-join`, seed 1, by turns on 32 idle cores, without LTO:

| | full state, s | its CPU, s | memory, MiB | time to converse, s |
|---|---|---|---|---|
| before (`939e23d`) | 23.9, 26.0, 25.6 | 39.4, 44.2, 42.3 | 286, 289, 282 | 2.73, 2.62, 4.10 |
| lanes, packed members and the shorter yield (`ed33a9f`) | 19.6, 21.7, 21.1 | 33.4, 37.2, 36.8 | 279, 277, 280 | 4.76, 2.57, 2.41 |

The resident's peak rose from 291 to 313 MiB. We did not check whether that processor has AVX-512 IFMA, so these runs may not have used the lanes. The changes were not timed singly.

- **The allocator did not get cheaper**: 3.6 s and then 3.3. We had blamed frees by other threads, but at such a load no cache stays warm.
- **Batches four times as long saved little in commits.**
- **The resident is the limit on a busy machine.** Its packing thread yielded for a minute, and in that time gave 5 to 10 chunks a second, so full state took 82 to 115 s whichever newcomer asked.
  It now yields for 3 s. What that costs the joins of a storm is not measured.
- **Keeping every large room packed** was not built. A snapshot lasts for 1,000 changes of membership, or eight minutes at the peak, so each of 2,400 servers would spend about 6 s and 58 MB that often for newcomers that few of them get.
- **Event IDs as hashes in a parsed event** was not built either. A member event now lives for microseconds, and all of `Pdu::new` is 1.4 s.

### The resync gives way to live events (`250ab92`, `a105f16`)

Checking and packing run on threads that are ten steps nicer. At niceness 19 a thread gets 1.5% of a busy core, so 20 s
of checking would take over ten minutes; at 10 it gets a tenth. In a storm those threads were only 12 to 21% of a
newcomer's profile.

On a link of 2 Mbit/s and 400 ms, newcomers read nothing for 4.4 and 6.3 s, because twelve chunks at once were some 8 s
of queue. The handshake alone takes 1.25 s there, and `send_join` 1.3 s. In a room of fewer than 32 chunks a window now
opens by one for each chunk that comes within a second. The longest silences went from 4.4 and 2.5 s to between 1.4 and
2.2 s, and the chunks took 13 s instead of 11. One such join returned after 2.88 s.

## What failed

I first meant each newcomer to get the subtrees of its own join. At two changes of membership a second, a third of 300
chunks differ after a minute, and no seeder would have those. So a state source keeps one snapshot until 1,000 members
have changed, and sends the difference with the manifest.

I also meant the digest to be the check. It is not enough: an event ID covers neither the signatures nor the content, so
a seeder could strip every display name, or spoil one signature, and pass. Nor could it hand a chunk on before parsing
it. A hash of the bytes in the manifest would have had the first newcomer wait until all was packed. A signature on each
chunk has none of these faults. The state is then the state source's word, exactly as a list of IDs is, and the
witnesses check it as before ([cross checking state](cross-checking-state.md)). The price is that the two residents'
swarms do not mix.

The room's writer stores the events, and live events wait while it does. We first gave it 1,000 at a time. That forgot
that a stranger's message waits for one such turn for each link of its auth chain. Batches of 256, together with a
longer wait for parents, took the live lag at 300 messages a second from a median of 0.79 s and a p99 of 5.0 s to 0.43 s
and 3.2 s. Both runs were pinned to two cores of a machine that was badly overloaded, the second more so; read them as a
direction.

The peak was 261 and 264 MiB while every connection that had fetched a key was kept, and 230 and 246 MiB once they were
not. I had expected more of that: over 2,000 sockets were still open, and I had not found whose.

Those sockets turned out to be incoming: about 1,350 peers come for the newcomer's key and keep the connection, which
adds about 65 MiB in two seconds. Later, with test peers that no longer hang up, a newcomer had 2,900 sockets and 130
MiB after two seconds, and then 4,400. Closing those of its own key requests left 4,050, and 330 MiB.

**Low priority starved the resync.** On eight machines that were 95% busy the low threads got 2% of what a newcomer
used, and one gathered 0.7 chunks a second. One re-authorization of 86,000 rows took five minutes, and after 457 s two
of fifty had full state. So work that has gone on for a minute stops yielding. I also inverted a priority: packing
borrowed the writer's database connection, and residents then took 2 s to offer a join and 2 s to take it. After the fix
no join took over 2.7 s.

**Packing was too slow.** A snapshot cost its source 14 s of CPU in the first 20 s, two fifths of it for parsing what it
had just unpacked. The twelfth chunk missed its 9 s, so honest sources were dropped; the 9 s now count from the last
chunk, up to 30 s. Manifests queued behind the packing, once for 34 s. And a newcomer used only 1.4 of its two cores,
until six chunks were loaded at once.

## Whether it still stands

Yes, and [what the state costs](what-the-state-costs.md) goes on from here. Most figures here are from overloaded machines; [docs/performance.md](../docs/performance.md) has those from quiet
ones. With 60 million messages the source's scattered reads take full state to 97 s, which is not fixed.

Two things were added. Wade and plain servers are asked in separate lanes: one failed request to a Wade resident used to
start a plain download, with no way back. And a ban list of thousands of entries now comes in the chunks, where it used to
be in the answer to the join.

A later comparison by turns, of `ff0458ab` with `c9299d87` on eight cores and new seeds, gave full state in 27.7 and 29.5 s against 23.2 and 23.5 s, for 45 and 47 s of CPU against 40 and 39 s.
The worst server's memory rose from about 300 MiB to 325 and 356. A third pair ran on a busy host, and showed no gain.
