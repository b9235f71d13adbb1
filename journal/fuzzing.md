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

Each was run twice: for a few minutes while it was written, and then for most of an hour on a machine of its own. The
minutes and inputs are the sums, and the edges are those of the longer run.

| target | its input | CPU minutes | inputs tried | edges covered |
|---|---|---|---|---|
| `events` | one event, from its bytes to its verdict | 75 | 18,500,000 | 7,078 |
| `transport` | headers, canonical bodies, compressed answers, key documents | 74 | 30,400,000 | 5,679 |
| `answers` | whole states, lists of IDs, manifests, chunks, gossip streams | 66 | 57,400,000 | 5,474 |
| `routes` | a request to any route of a whole server, and what a peer answers if it is asked | 50 | 640,000 | 48,692 |
| `room_engine` | a sequence of events, with verdicts and states compared to ruma's | 67 | 37,500 | 18,436 |

## What failed

Nothing was found. That says most for the first three. The last two try few inputs, and the longer run of `routes` still
reached 8% more edges than the shorter. Routes that were added since have not been fuzzed, and no target decodes images or multipart answers.

## Whether it still stands

Yes.
