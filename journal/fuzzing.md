# Fuzzing

## The problem

Property tests and 55,000 mutated requests had found no panic, but they are blind to which branches they reach.

## Options

| | why not, or why |
|---|---|
| More property tests | They stay, and run with every test. They reach only what their generators think of. |
| A target for each parser | There are dozens, and most are derived by serde. |
| Six libFuzzer targets, one of which is a whole server | Chosen. They are in `fuzz/`, outside the workspace, so the ordinary build does not pay for them. |

## The choice

`fuzz/run TARGET SECONDS` runs one, with debug assertions and overflow checks, and with no sanitizer.

Each was run for a few minutes while it was written, and then for most of an hour on a machine of its own. `routes` had 13 minutes more
on a later build, with the routes that had been added. The minutes and inputs are the sums, and the edges are those of the last run.

| target | its input | CPU minutes | inputs tried | edges covered |
|---|---|---|---|---|
| `events` | one event, from its bytes to its verdict | 75 | 18,500,000 | 7,078 |
| `transport` | headers, canonical bodies, compressed answers, key documents | 74 | 30,400,000 | 5,679 |
| `answers` | whole states, lists of IDs, manifests, chunks, gossip streams | 66 | 57,400,000 | 5,474 |
| `media` | multipart answers, their labels, and images for thumbnails | 72 | 3,800,000 | 7,049 |
| `routes` | a request to any route of a whole server, and what a peer answers if it is asked | 63 | 785,000 | 53,017 |
| `room_engine` | a sequence of events, with verdicts and states compared to ruma's | 67 | 37,500 | 18,436 |

## What failed

Nothing was found. That says most for the first four. The last two try few inputs, and `routes` was still reaching new edges when it was
stopped. The inputs of `media` grew to less than 1 KiB, so it tried only small images.

## Whether it still stands

Yes.
