# A silent peer was waited for twice

**How it showed.** In the audit (`rewinds` 261) a restored server took 21 s to catch up in a room that had one silent peer. Sends, a second user's join and a sync whose token was lost all waited as long.

**The cause.** A room that knows that it is behind asks again if the first answers brought back events of ours, showed a server that it had not asked, or named heads that did not come.
After a real loss that is the usual case. Each attempt gave the silent peer a whole 10 s anew.

**The fix.** A peer that kept one attempt waiting in vain, while others brought us their heads, is asked again but has only a quarter of the time that has passed. So after 40 s it has its 10 s again, and later more.
Every other peer has 10 s as before: one that is new, one that answered, and one that failed at once. So has every peer if nobody helped, since we may have been cut off ourselves.
No room ends on less than before, which is one attempt in which each peer has had 10 s.

**The test.** `a_silent_peer_is_given_its_ten_seconds_only_once`. On the same seed the audit's longest wait is now 13.8 s.

**The cost.** A peer that is silent for the first 10 s, and then takes between 2.5 and 10 s to answer, used to be heard if we happened to ask again.
