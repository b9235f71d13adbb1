# The same signature check, from tables and in vector lanes

## The problem

A resync verifies 400,000 events, which is 19 core-seconds with the usual strict check. Every server must accept exactly
the signatures that libsodium accepts.

## Options

- **Batch verification** accepts another set of signatures, so ruling 2 forbids it.
- **dalek's own tables for each key** saved little. They hide the scalar, and here every scalar is public.
- **Tables of our own** (`71b0e6c`), which are the last four rows below.

`cargo bench -p wade-graph --bench receipt`, 400,000 joins, Zipf over 2,400 servers, µs an event with parsing:

| | |
|---|---|
| parsing and both hashes | 5.0 |
| only the tree and both hashes, by ruma | 5.8 |
| with `verify_strict` | 51 to 58 |
| with one busy key | 23 to 33 |
| grouped by server | 29 to 31 |
| grouped, with one inversion for 128 events | 26 to 28 |
| in any order, as live traffic is | 45 |

The machine had a load of about 140 on 32 cores, and a run without raised priority gave 58 for both orders.

## The choice

The equation stays, `[s]B - [k]A` must encode to the bytes of `R`, and only the adding up changes. With a table of
multiples for `B` and one for `A`, each digit of a scalar is one addition and there are no doublings: 61 additions for
the busiest keys. All point arithmetic is still dalek's. `R` is no longer decompressed, since if the bytes agree we have
the point already. The tests hold every width of table against `verify_strict`, on keys and nonces with each of the
eight components of small order, and on every flipped bit.

A table costs from 512 additions and 80 KiB to 4,096 and 640 KiB, and most of a room's servers have under a hundred
events. So a key earns a wider one at its 6th, 128th and 1,024th use, and only the last 96 keys and 4 MiB are kept.
Events that come grouped by server make the most of that; no caller has to say so.

Parsing built a tree and wrote it out four times. But events arrive canonical, and a canonical object less some members
is canonical. One pass now proves that the text is, and what is hashed and signed is cut from it. Any other spelling
goes through ruma's tree first. The price is that the list of top-level fields which survive a redaction, and the format
checks, are now ours. A test compares IDs and hashes with ruma's for every kind of event.

## What failed

I had expected 12 to 15 µs for a busy key. dalek's public addition takes nine multiplications where a table of affine
points needs seven, but that would be curve arithmetic of our own. Encoding the point takes an inversion, which a slice
of events now shares. Each point is still compared alone, so that is no batch in the sense of ruling 2.

## Eight at a time

With the tables, signatures were still the largest part of a resync: 13.7 s of a profile of 49.8. Three of those seconds were cache misses in the tables.

| option | µs a signature | |
|---|---|---|
| the tables, grouped by server; in any order | 19.6; 30 | |
| affine tables over `fiat-crypto`, grouped by server | 12.4 | Portable. Not built: it is a second set of point arithmetic, and still wants a table for each key. |
| the crate `ed25519-simd` 0.1 | 6.0 | It has no detection at run time, so it takes a second binary or a fork. |
| **lanes of our own** | 10.5 | In the same run libsodium took 52, and the tables in any order 36. |

The first three rows are from an earlier run, in which libsodium took 48. Ours is from a machine at a load of 70 on 32 cores, and was not run beside the crate, so we do not know how much of that difference is the code's.

Each lane holds one check, as five limbs of 51 bits. The key is decoded in its lane, gets a table of eight multiples, and both scalars are walked four bits at a time: 256 doublings and 128 additions.
So nothing is kept for a key, and order does not matter. The only `unsafe` is the one call, after the processor has been asked. A single signature goes by the tables, since it costs the lanes as much as eight,
and two cost the same either way (36 µs each). Processors without AVX-512 IFMA gain nothing.

Alone, this took a resync's signatures from 13.7 s to about 5. An eighth of that is SHA-512, which could run in the lanes too.
`crafted_signatures_get_the_verdicts_of_libsodium` holds both ways to the libsodium that Synapse uses, on 224,496 crafted cases.

## Tables in lanes

Most volunteers' processors have AVX2 and no IFMA. Its multiplier takes 32 bits, so a number has ten limbs, and doubling in four lanes would gain next to nothing on dalek.
But with a table for each point, a check is 61 to 93 additions of seven multiplications, where doubling takes some 3,400 multiplications. That serves the eight lanes as well.

The tables are affine, and made in four lanes. A key earns one of 16 KiB at its 4th use, which still needs 12 doublings, and larger ones at its 128th and 2,048th.
Only three or more signatures in a row count as uses, so live events push no table out. A key without a table goes as before. All sums of one call share an inversion.

400,000 equations, Zipf over 2,400 keys, in the order of a resync and with the making of tables, but without SHA-512. It was a test build, on one busy processor that has both:

| µs a signature | first run | second run |
|---|---|---|
| dalek's points and tables, as without lanes | 23.9 | 27.0 |
| AVX2, with tables | 9.7 | 12.6 |
| IFMA, by doubling | 12.4 | |
| IFMA, with tables | | 5.0 |

The two kinds of lanes share the tables, the order of additions and the powers. Each has its own field and its own formulas for a point, since they carry at different places.
The tests hold each kind that the processor has to dalek and to libsodium, with the crafted cases once in random order and once key by key.

## Whether it still stands

Yes. An independent comparison with libsodium has since agreed in 82,858 cases.
