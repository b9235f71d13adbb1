# A settled guess opened older messages to later users

**Found by** a model reviewing the stated limits.

**How it showed.** A user who joined a private room read an older message behind a lost parent, though that parent may have closed the history.

**The cause.** Once the witnesses had been asked, or had been silent for two minutes, every joined user read such a message if we held no stricter setting.

**The fix.** That rule is gone. Such a message is read only by those who were joined at a known ancestor, or from whose join it descends (P8). It costs a join nothing, but later users never read the honest messages between the lost parent and the settlement.

**What is left.** What descends from all heads after the settlement still counts as known, also after two minutes of silence. Without that timer, one invented parent would stop all reading for good in a private room whose witnesses are dead.

**The test.** `a_later_member_does_not_read_behind_a_lost_parent_that_may_have_closed_history`.
