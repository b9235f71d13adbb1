# Where the main job's time goes

## The questions

Seventy servers of two cores each need more cores than one machine has, so each run of `storm` takes twenty machines of 8 cores. The questions were written down before the runs.

1. At `ad743d86`, how do a newcomer's first seconds and its resync divide into computing, sending, disk and waiting, and why are the last ones last? Seed 99101.
