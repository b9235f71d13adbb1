# Many names crowded out an honest server's keys

**How it showed.** Sixty hostile answers of 450 KB to one query put out an honest one of 800 KB, whose server was listed as a failure.

**Cause.** The server that had sent the most made way. That is the one with the most users, and a hostile member has any number of names.

**Fix.** There is a second, smaller budget, in which the server makes way that has sent the most for each user. An answer stays while it has a place in either.
That rule alone would not do: whoever asks about thousands of made-up users would put out every ordinary answer.

**Test.** `sixty_hostile_answers_leave_room_for_a_larger_honest_one`.

**Cost.** Up to 8 MiB more can wait for one query, and 16 MiB for all. An honest answer that is the largest in both ways still makes way, since memory is bounded and nothing tells it from a hostile one.
