# Beyond the bounds

Four bugs came from bounds that a long partition passes. This table holds others against ruling 27. It comes from reading, in part only of the lines that use a bound.
It is not complete: most bounds of wade-resync, wade-delivery and wade-federation, and many of wade-rooms, have not been examined.

| bound | beyond it | keeps the ruling |
|---|---|---|
| the walks of `removed_senders` and `crossed_redactions` | there is no bound now | yes |
| `hidden_rows`, 2,048 | rows move to other records | yes |
| `MAX_WAIT_IN_ROWS`, for a server that we counted in | it waits for the merge | yes |
| `LONGEST_FORK`, for a page | states are asked for, unless the giver would have withheld | yes |
| `CROWD` | the state is flagged | yes |
| repair's `MAX_PAGES` | the next visit goes on | yes |
| `MAX_EVENTS` of a large answer | an error | yes |
| `MAX_WAIT_IN_ROWS`, for a server that we never counted into a closed room | we do not tell it that its join lost | no |
| `LONGEST_FORK`, for a live message without a state | it is taken to follow the setting | no |
| `MOST_READ` of a walk, 1,024 or 4,096 | "unknown", which most callers take for yes or no | no |
| `MAX_RIVALS`, 8 | further states are not tested together | no |
| `REACH` of `senders_who_were_out`, 32 member events | messages stay hidden | no |
| `MAX_APPLIED`, 32 auth events | the event may soft-fail | no |
| `MOST_TIPS`, 32 | further tips are not looked into | no |
| `MOST_BRIDGES` and `MOST_UNDONE`, 8 | the rest are not looked at | no |
| `MAX_REVIEWED`, 16 | older told states are not reviewed | no |
| `MAX_GUESSES`, 256 | no witness is asked about the oldest | no |
| `MAX_ADDITIONS`, 1,024 | the entry stays in its state | no |
| `MAX_FORGONE`, 16,384 | the event is not sought | no |
| `backdated`, 256 senders of 1,000 events | the rest come back only by being anchored | no |
| `MAX_REPLAYED`, 20,000 changes | only a server of the earlier state lifts the seal | only while one lives |
