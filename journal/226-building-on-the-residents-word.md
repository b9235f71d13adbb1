# Building on the resident's word

[091](091-what-a-merge-really-cost.md) left it open that under partial state our users' events fork from the join. On a
slower machine that is a cliff. Twenty seconds into the forgeries of `late-surprise`, both joiners' timelines fell from
450 events a second to about ten, and stayed low until one had 34,000 pending.

I logged every merge. All the costly ones that I looked at had a state at the join among their inputs, 350 entries from
the rest. Every event that cites one of ours, with whatever else it cites, makes another: up to 20 a second, at 15 to 70 ms
each, one after the other, and growing. Every other server in the room must do them too.

- **A larger allowance** on the writer's thread saves the hand-over and none of the work.
- **An approximate merge** would do for provisional states, but the review and our peers would still owe the exact one.
- **Citing any head** lets any server strand our users' messages on an invented edge ([006](006-edges.md)).
- **Citing what the resident has built on.** It holds the state behind its own events. And it could strand us already,
  since it chooses the join's parents.

So a message from the resident is now firm ground, whatever guesses lie behind it. That begins only after 1,000 events:
until then the merges are cheap, and a quiet room may have few others who could tell us a state if the resident died.
The timelines then kept up with the forgeries.

What it risks: if the resident has built on an edge whose state nobody will then tell us, our users' events are set aside
with that edge (mended in [252](252-an-edge-that-everybody-denies.md)). What it does not mend: a resident that says nothing, or whose messages are never heads when our users speak.
