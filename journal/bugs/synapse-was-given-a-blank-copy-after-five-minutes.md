# Synapse was given a blank copy after five minutes

**Found by** a review, and shown by a tester.

**How it showed.** History was for members only. A plain member had missed a message that we held only stripped, and kept asking us. After five minutes we gave it our copy, though the resident had it whole and answered all along. Synapse keeps such a copy for good.

**The cause.** The five minutes were [to keep a newcomer from going unheard](a-withheld-copy-kept-a-newcomer-unheard.md) while Synapse was cut off from all who had the message. So a partition of over five minutes became a loss.

**The fix.** The timer is gone. Dummy events have since come to carry Synapse over the hole before our join, which was its main purpose.

**The test.** The simulator asks again after five minutes. It used to demand a copy then. It now demands that none is blank while another server gives the message whole, and that all else is served.
None of the usual seeds came to that check, so each plain member now also asks for a message that another holds stripped.

**The cost.** No dummy covers a hole after our join: a message that has crossed the join, or whose content we still seek. Synapse drops the two or three events that follow such a hole, and one of ours among them is now late for as long as Synapse reaches no server that has the message.
