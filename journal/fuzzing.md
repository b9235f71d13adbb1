# Fuzzing

## The problem

Property tests and 55,000 mutated requests had found no panic, but they are blind to which branches they reach.

## Options

| | why not, or why |
|---|---|
| More property tests | They stay, and run with every test. They reach only what their generators think of. |
| A target for each parser | There are dozens, and most are derived by serde. |
| Five libFuzzer targets, one of which is a whole server | Chosen. They are in `fuzz/`, outside the workspace, so the ordinary build does not pay for them. |

## The choice

`fuzz/run TARGET SECONDS` runs one, with debug assertions and overflow checks, and with no sanitizer.

| target | its input | CPU minutes | inputs tried | edges covered |
|---|---|---|---|---|
| `events` | one event, from its bytes to its verdict | 18 | 5,100,000 | 6,885 |
| `transport` | headers, canonical bodies, compressed answers, key documents | 17 | 8,100,000 | 5,576 |
| `answers` | whole states, lists of IDs, manifests, chunks, gossip streams | 17 | 15,000,000 | 5,311 |
| `routes` | a request to any route of a whole server, and what a peer answers if it is asked | 7 | 65,000 | 45,168 |
| `room_engine` | a sequence of events, with verdicts and states compared to ruma's | 18 | 9,800 | 18,272 |

## What failed

Nothing was found. That says most for the first three. The last two try few inputs, and their coverage was still growing.

## Whether it still stands

Yes.
