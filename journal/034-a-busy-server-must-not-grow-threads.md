# A busy server must not grow threads

We had capped the async threads at four, seen six threads in an idle server, and thought the matter
closed. Then a machine under heavy lab load ran out of process IDs. Reading the database, checking
a request's signature and a room's writer all borrow from tokio's blocking pool, which starts a
thread whenever none is idle, up to 512. A server that is short of CPU therefore starts one for
each request that it is behind on, which leaves it shorter still.

To see it: 300 connections asking for `/messages` 20 times each, of a server held to two cores.
Three runs each, on a machine too busy for the times to mean much.

| | threads | peak RSS |
|---|---:|---:|
| one pool of 512 | 432 to 516 | 124 to 141 MiB |
| a pool of 24, and a new thread for each streamed answer | 28 afterwards | 39 to 44 MiB |
| a pool of 24, and a second pool for streamed answers | 85 to 104 | 44 to 47 MiB |

A small pool is safe only if nothing in it waits for long, or for another of its tasks. Streamed
answers wait for their readers, so they had to leave it. Every sync is streamed, and we did not
want a thread started for each, so they have a pool of their own.
