# What the promises come to at full size

## The questions

Each needs more cores than one machine has. They were written down before the runs.

| | why one machine cannot answer it | machines of 8 cores |
|---|---|---|
| Does `storm` at `d993fb32` hide messages, and where does a newcomer's time go? The [last run](the-storm.md#on-twenty-machines) had changes that are gone, and broke `saved`. Seed 61001, as then. | Seventy servers of two cores each are bound by CPU. `storm-small` has too few peers to load a delegate. | 20 |
| Do a thousand real servers still keep the five promises? `peak-1000` last ran on `736b8f4`, before rulings 16 to 25. Seed 65001. | `peak-300` fills 32 cores, and its p99 of 4.9 s may be the machine's. | 30 |
