# The manual states the present, and each fact once

## Single runs that the known issues used to quote

The known issues now say what goes wrong, and no longer what one run showed. These figures stood only there.

| what | seen |
|---|---|
| `raid`: the longest wait for a message after the room was closed, while the lab itself had stalled | 23 s |
| a newcomer's message reaches a server that a plain resident had not listed | 12 s, once |
| the first screen of history in the full-size scenarios | up to 21 s |
| newcomers of a storm that needed over 90 s for full state | one in six |
| new messages are shown after an outage | 6 to 9 s after 11,000 missed events, and a minute after 108,000 |
| a failover on PostgreSQL, on very busy cores | 5.7 s |
