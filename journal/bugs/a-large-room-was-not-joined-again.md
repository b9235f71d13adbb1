# A large room was not joined again

**How it showed.** After an empty disk, a plain server pushed us events of a room whose state was over 8 MiB. Our users never came back to it.

**The cause.** We look for our users' joins in the state, and held the whole answer in memory. Since a stranger can have us ask, it had to be small.

**The fix.** The answer is sieved as it comes, and takes the memory of one event and no disk. Two that outlast their turn of 20 s may go on for ten minutes.

**The test.** The story `a_large_room_is_joined_again_after_an_empty_disk`.

**The cost.** A stranger can have us read up to 1 GiB that it sends, three answers at a time.
