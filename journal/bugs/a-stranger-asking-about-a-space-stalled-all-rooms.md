# A stranger who asked about a space stalled all rooms

**Found by** a tester.

**How it showed.** With 200 requests open for a space of 20,000 children, a message in another room took over 20 s.

**The cause.** Each request read the whole space at once, on the threads that all reads share.

**The fix.** Spaces are described for one server at a time, and each server and each space has one place in the queue. With places only for servers, a tester's hundred names hid every space from other servers. The limiter of large reads would have let the stranger hold up members' backlogs.

**The test.** `a_stranger_who_keeps_asking_about_a_large_space_holds_up_no_other_room`.

**Cost.** A stranger with many names can still slow other servers' looks at that same space.
