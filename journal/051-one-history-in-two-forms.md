# One history in two forms

Founders hold up to 60 million messages, everybody else only the state and the recent past, and both
must end in the same heads. But an event's ID depends on its parents', back to the beginning.

The cheap way is to give state events made-up parents, and the founders unrelated old messages. A
server that pages back or walks the graph would then meet holes that no real founder has. So the
history is one connected graph, and every machine works out every ID. Three things make that bearable:

- An ID does not cover the signature. A message that the short form drops is hashed and never signed.
- The graph remembers only state events, recent messages and its own growing end. The whole form is
  played again from the seed straight into the file, 8,192 events at a time.
- Signing runs on all cores while one thread makes the next batch.

Between the old history and the recent peak lies a lull, in which one message cites every head.
Without it the peak would have several roots with absent parents, an import would take each to follow
everything before it, and concurrent branches would be put in a false order.

Measured on a shared 32-core machine at a load of 16 to 19, with 2,400 servers:

| history | to generate | peak memory |
|---|---|---|
| 403,000 messages, the default | 8.1 to 8.4 s (three runs) | about 600 MB |
| 5 million | 34 s, and 99 s to pipe the whole form, 3.5 GB, into `wc` | 950 MiB |
| 60 million | 376 s, and 22 minutes to pipe 39.4 GB | 945 MiB |

The last was one run at low priority with five signing threads, while the load rose to over 200. It
shows that memory does not grow with the history. No server has imported that file yet.

I expected hashing to dominate the one sequential thread. It is 7% of it, and the allocator is 40%.
Overlapping the signing, and no longer freeing events on the signing threads, took 9.1–9.9 s down to
the first figure above. An allocator other than glibc's is the next thing to try.

**Left out.** Stand-ins hold the short form. Paging back through them ends at the lull, and Synapse
refuses the lull's message itself and the next, since nobody tells it the state before them.
