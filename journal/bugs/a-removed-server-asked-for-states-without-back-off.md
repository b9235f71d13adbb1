# A removed server asked for states without back-off

**How it showed.** In the simulator a banned server asked for states 3,800 times, until the seed ran out of CPU time.

**The cause.** Once our users are out, a room searches for five minutes after each push. The search ended with its driver, and so did all that it had
learned. A member that repeated a push started a new driver, in which every search began again at four requests a second.

**The fix.** The driver rests and does not end. A push wakes it, and each search goes on with the pause that it had reached, of up to two minutes.

**Test.** `a_driver_keeps_its_searches_and_their_back_off_while_we_are_out_of_the_room`. And seed 49 of the simulator, which shows the bug only in some builds, is no longer allowed to run out of time.

**The cost.** A room that we are out of, and that lacks something, keeps an idle task and its searches in memory.
