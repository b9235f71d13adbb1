# A slow download is raced, and not timed

## The problem

A newcomer on 2 Mbit/s [began its resync again every 25 s](bugs/a-slow-link-restarted-the-resync.md). Three timers ended a download: 30 s for a chunk, 9 s without a whole one, and a pace that would take over four minutes.
They were there because [a source can drip](bugs/a-dripping-source-kept-a-room-partial.md). From inside, a dripping source and a slow link look the same. Only another source can tell them apart.

## The options

| | |
|---|---|
| Longer timers (not built) | Whatever an honest slow link gets, a dripping source gets too. |
| A second whole download beside the first (not built) | On a slow link each takes twice as long. Two manifests would also be gathered into one state at once, which could mix them. |
| Comparing a rival's bytes a second (not built) | A source that lists thousands of needless chunks can fill the link, and so is never beaten. |
| **A heat: rivals give the state's list, which is dropped** | It needs no extension, trusts nobody, and shows the state's true size. |

A download ends when its source is silent. If it would take over four minutes, three rivals are asked, the witnesses first. One wins if its whole list comes in a twelfth of the time that the download still needs, and is then asked next.
A heat lasts 10 s, then 20 and 40, at pauses of 45, 90 and 180 s. If all three stay silent, the download gives way as it did before, since a dripping source may have named them.
A plain server's answer has no known size. It is raced from the time at which it used to be ended, and taken to be half done.

A seeder is judged against the state source in the same spirit: twice the source's last time is added to its timeout, and to what counts as slow. A newcomer that is slow itself then rests none of them.

## What it gained

The full-size state on 2 Mbit/s, while 30 events a second take about half of that. One run each, on a busy machine.

| | full state | beginnings | a message is visible everywhere: median, p99 | pulls that timed out |
|---|---|---|---|---|
| before | 81 of 660 chunks after 295 s, when the run was ended | 13 | | |
| bytes count as progress, and the race | 463 s | 1 | 2.8 s, 156 s | 18 |
| and a window that keeps a chunk's bytes to 1 s (debug build) | 375 chunks after 402 s, when the run was ended | 1 | | 0 |
| the same with 3 s, which is kept (debug build) | 455 s | 1 | 1.9 s, 86 s | 4 |

The window counts only the time from a chunk's first byte to its last, since a busy source is slow to begin. With 1 s the link idled between chunks. The link was full in the other two: it carried 110 to 115 MB.

## What is left

- The heats take 70 s of such a run, and have much of the link meanwhile. Live messages are still late on it, by up to a minute and a half.
- A hostile rival can win with a short list, which costs what a timeout did.
- Downloads of later states, and the cross-check's lists, are not raced and keep their timer.
- In a storm the last newcomers do not wait for chunks. In one without faults, the three that took over 60 s had all of theirs after 15 to 21 s, and were short of a core to check them.
