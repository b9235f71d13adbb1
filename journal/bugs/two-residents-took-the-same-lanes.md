# Two residents took the same lanes

**Found by** a review, and shown in the logs of a full-size storm.

**How it showed.** In a clump of twenty, sixteen joins shared a lane with one that had come within 0.5 s. Its peers then heard such a newcomer only once they had the other's key too, up to a second later.

**The cause.** Each resident went round fifteen lanes from a place of its own, at about the same speed. So once they had met, they stayed together.

**The fix.** The overflow uses every delegate's lane. One resident has the even ones and the other the odd ones, once they have seen each other's strangers.
Three residents or more still meet by chance.

**The test.** `two_residents_never_give_a_peer_the_same_delegate_for_the_overflow_of_one_clump`.

**The cost.** With an odd number of delegates one lane goes unused. [The hops](../a-first-messages-hops.md) has the measurements.
