# Slow is not false

Two ways in which a storm that had fallen behind kept itself there.

**Honest carriers were dismissed.** A peer that lacked an event 8 s after taking it contradicted its carrier ([193](193-a-carriers-word-is-checked.md)). When all peers were
behind, that had the origin ask the others twenty times as fast, dismiss every carrier for an hour, and push to 1,680 peers itself: one machine of eight logged
3,019 dismissals. Real servers that cannot keep up with 300 messages a second would do the same to us.

An inquiry now has a control: the latest event of a plain server, which no carrier had a hand in. A peer that lacks that too is only behind. It is still pushed
what it lacks, so nothing rests on hearsay. A liar with a plain accomplice who withholds its own events keeps its place, and its peers get our events at the pace of the inquiries.

**Those who were behind filled the resident's threads.** Finding what they had missed was 28% of a resident's profile and 51% of a founder's. Sixteen such
reads could run at once, with a join's behind them and the room's writer beside them. Backlogs now get half of the cores, and gaps and edges one read for each. That was not measured alone.
