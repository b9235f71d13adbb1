# What a resync waits for when it has its keys

With the keys found in seconds ([290](290-a-rooms-keys-wholesale.md)), the log's three counts showed the next things in turn. All builds here are without LTO.

**The teller's packing.** A checkpoint cost its teller 14 s of CPU for the first 20 s of a lone resync, and a resident in a saturated storm packed two or three chunks a second.
- Two fifths of that went on turning stored records into JSON, parsing it, and packing it again. A chunk is now made from the records, and only
  an event that a redaction may name is parsed. The rest is reading rows in no order, which stays.
- A newcomer asks for twelve chunks and the teller packs one at a time, so the twelfth missed its 9 s and an honest teller was dropped. The 9 s now
  count from its last chunk, up to 30 s in all.
- Manifests queued behind all the packing, in one case for 34 s. They have a turn of their own.

**Idle cores.** Alone, a newcomer used 1.4 of its two cores while over a hundred chunks waited. Four chunks each took turns at being checked and
being held, and since commits are shared they fell into step. Now six are loaded, each with its next batch being checked while the last is held.

| `lone-join`, alone on 8 cores | seed | full state | CPU | memory |
|---|---|---|---|---|
| keys wholesale, under `perf` | 7101 | 37.7 s | 55 s | 346 MiB |
| and the above | 7101 | 32.3 s | 56 s | 337 MiB |
| | 7102 | 39.9 s | 62 s | 345 MiB |
| | 7103 | 26.4 s | 44 s | 343 MiB |

**Neither goal is met.** The two cores are now busy, so 20 s needs a third less work. In a profile of 48 s, signatures took 11.6, holding 8.1, parsing and looking
up 6.3, and commits 5.6. Nothing else that I could see was worth over 2 s.

Memory is up from 280 MiB ([230](230-where-the-speed-work-stands.md)). The stand-ins no longer hang up, which I take to be why: the newcomer has 2,900 sockets and 130 MiB two seconds
after its join, and later 4,400. It now closes the connection by which it got a key that it knew by hearsay. In one run that left 4,050, and 330 MiB.

## Storms

| | machines | full state | |
|---|---|---|---|
| 50 newcomers, 20 founders, before | 8 | none in 200 s | |
| the same, with keys wholesale | 8, saturated | the first after 48 s, and 5 when I stopped it | stand-ins still too slow to be witnesses |
| the same, with stand-ins that answer | 8, saturated | none when I stopped it, at 160 s | a newcomer had half a core, and live events took nearly all |
| 20 newcomers, 8 founders | 7 | 42 s at the median and 54 s at worst, from the `POST` | 166 MB from the busier resident; 363 MiB at worst |
| the same, and a resident destroyed | 7 | all, 23 to 55 s after their joins returned | stopped during its audit |
| **50 newcomers, 20 founders**, seed 9411 | 22 | **all, 16 to 60 s after their joins returned**, 30 s at the median | keys after 2 to 5 s; no teller dropped; its verdict is in [284](284-the-first-storms-that-ended.md) |

The fourth kept all promises but `join`, for the reason in [291](291-a-join-with-one-witness-left.md). Its times include those 6 to 10 s.
In the last, the newcomers of one machine took much the same time, whatever their clump, so I take the spread to be mostly the machines'.
