# Which states may decide who reads

## The problem

A state that we derived, a witness's word, a member's word and our own state standing in were all stored as "full". So a member's lie at an invented parent opened messages to later users (W32, W213) and
closed them to earlier ones (W31). With honest peers our own state, standing in across a partition, let a join that was about to lose read the other side (W33). `hearsay.rs` tried to find the difference again from timestamps.

## What is stored

Each event's record has its *grounds*, and one function sets them from its parents' (`engine/receive/grounds.rs`). Verdicts still go by the best state that we have. Who reads goes by `state_for_reading`.

| Option | Why not |
|---|---|
| Walk back to the nearest supplied state when reading | It costs a walk for each message and reader, and the walk's bound changes the answer. |
| Keep the unedited word only at the event that it was told for | Its children derive from the edited state, so W33 comes back one message later. The unedited state is carried down the branch until a merge makes the two equal. |
| Carry it beyond a merge that leaves them different | One lying witness would decide who reads the whole room, for good. Such a merge is unknown. |
| A new layout, and a migration | It rewrites a record for every event. The grounds follow the old fields instead, and only where those do not imply them. |

An older database does not say who told a state. Those at and beside a join count as told, since they were cross-checked. One across a gap that is still open becomes unknown at the first start.
