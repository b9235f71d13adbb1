# A user whose join had lost was told late

**How it showed.** A join crossed a change of the join rule, and lost. Its user read nothing, and was shown that they were out only after 17 s.

**The cause.** Nobody pushes such a server anything but [the heads that leave it out](../who-is-in-the-room.md). For those it waited its turn among
the plain peers, whose rounds are 30 s apart. Its own comparisons of heads grow rarer while it hears nothing.

**The fix.** A Wade server is shown them at once, by about sixteen of the room's servers. Each does so for eight servers in 30 s at most.

**The test.** `a_user_whose_join_lost_to_a_join_rule_is_told_before_the_turn_of_plain_peers`.

**The cost.** A few more transactions for each removal. In a silent room the heads still wait for a merge, which takes 5 to 8 s.
A plain server still waits its turn (ruling 10).
