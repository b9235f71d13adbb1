# Our users go first, then live events, then the resync

## The problem

A user's job was *favoured* only in that peers' events gave way after 60 ms of a turn. It still stood in one queue with peers' jobs, and its reads and the writer's turn stood in the queues for twelve threads.
And the resync was favoured in the same way as a user. In a full-size storm, three newcomers on machines that were short of CPU showed messages 10 to 30 s late for all of their resync, and were level at once after it.

## The options

| | |
|---|---|
| Pass an urgency down through every call. | A send reads in a dozen places, in six crates. One that was forgotten would undo the rest. |
| Give the client API a store of its own. | Rooms, sessions and indexes each keep a handle that both sides use. |
| **A priority that belongs to the task.** | Chosen. The client routes set it, and `spawn` hands it on. The three queues read it, so no handler can forget it. |
| A pool of threads for each priority. | A server with thousands of clients needs all threads for them, and a thread costs 3 MiB. |
| **One reserved thread for users, and one for writers.** | Chosen. Work that finds its thread busy is also offered to the common ones, and goes to whichever is free first. |
| A turn for users' jobs alone. | It doubles the commits when both are busy. |
| **Users' jobs first, and peers' jobs within their 60 ms.** | Chosen. The rest are left for the next turn. |

## The resync's share

Peers' events had 25 ms of a turn, or 60 ms and a thousand steps, however long the resync's jobs and their commit took. On a slow core that is a small part of a turn.
Events that are ready now have three times what the last turn spent on anything else, unless a user is waiting.

The resync's threads yielded to all others only for their first 5 s. They now do so for a minute. That had been [shortened](a-newcomer-short-of-cpu.md#the-choice) when live events under partial state could take a whole core.

Two newcomers with one core each joined the full-size room side by side, on a busy machine, and then changed places. Each cell has both runs.

| | a message is shown after: median, s | 90%, s | full state, s | CPU, s |
|---|---|---|---|---|
| as it was | 2.0, 0.9 | 11.6, 4.9 | 45, 39 | 43, 37 |
| beside it, with the queues and the writer's shares | 5.1, 0.6 | 22.0, 2.9 | 55, 34 | 54, 33 |
| the same again | 1.9, 3.3 | 11.1, 10.6 | 54, 43 | 49, 41 |
| beside it, with threads that yield throughout | 0.3, 0.4 | 2.2, 4.5 | 44, 49 | 44, 43 |

**The writer's shares alone showed no gain:** the writer had too little of the core, whatever it did with that. Yielding makes messages five times less late, and full state no later.

## The async threads were the longest queue

With all of that, a server that had a fifth of a core still took up to 5.4 s for a send. Its log showed turns of the writer 1.2 to 2.5 s apart, and 0.4 to 1 s from the end of a turn to the answer.
Each step of any task waited that long behind peers' connections. So the clients' listener and the writers' loops run on the [prompt threads](a-first-messages-hops.md), of which there are now as many as async ones.
With only one, a crowd of clients would have had a single core. A port that also serves peers stays where it was.

`ce08407d` and the new build ran by turns on a quiet machine, three times each. The server had a fifth of a core for 55 s of the peak. The host held up the first of the old runs.

| a send, s | median | slowest |
|---|---|---|
| before | 5.25, 2.99, 3.22 | 15.0, 9.8, 6.7 |
| after | 0.29, 0.22, 0.15 | 0.82, 0.95, 1.16 |

Its messages from others were as late as before, and the CPU for each event [was the same](what-an-event-costs-a-room-that-is-behind.md). No crowd of clients was measured.
