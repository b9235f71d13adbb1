# A deep fork is resolved in the background

When a partition heals, 10,000 events arrive whose states differ more and more from ours. The current
state is the resolution of the heads, so the first engine resolved after each of them: at the measured
32 to 68 ms for a thousand changes a side ([005](005-resolving-the-difference.md)), and growing, that is
many minutes in which the room does nothing else.

## The options

1. *Once for each turn of the writer.* A fork that is pushed comes 50 events at a time, so this is still
   200 resolutions, and each stops the room.
2. *When the fork has ended.* We cannot know when that is, and meanwhile the soft-failure check would
   hide the messages of everyone who joined on the other side, since the current state lacks them.
3. *On another thread, with an interim state.* Built.

Every resolution is first tried on the writer's thread with an allowance of 3,000 reads. We count reads
and not conflicts, since a small conflict can have a long auth chain. If the allowance runs out, it goes
to the background, and whoever needed it waits alone: a merging event is pending, a review pauses.

The current state cannot wait, or a user who had just joined could not speak. So it becomes *interim*:
the last resolution, plus each later change whose slot nobody else has touched. One resolution at a
time chases the heads, and when one finds them unchanged the state is exact again. `Status::is_steady`
says which it is, and digests are not compared meanwhile. Our own users cite only their own side until
the merge is known. If the heads outrun three resolutions in a row, their next event merges whatever
it costs, so that a busy room cannot stay split.

The price is that for a moment the current state depends on the order of arrival. The state before each
event never does.

In the tests the allowance is 150 reads, so that the random graphs take both ways, and half of the runs
leave background work undone for several inputs.

A resolution that is running when an intact copy replaces a stripped one may have read either. We cleared the
cache at that moment and then put the late answer into it, so the wrong power levels won for good. Each errand
now carries the edition of the events that it was given, and a stale one is run again.
