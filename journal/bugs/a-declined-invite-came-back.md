# A declined invite came back

**Found by** a model checking a record of clients' requests.

**How it showed.** A former member declined an invite while a link was slow. The room took the leave, and their sync had the invite again.

**The cause.** The invite entered the graph of the room that we had left, and the leave did not. Only an older leave was kept from replacing the recorded rejection.

**The fix.** Nor does an invite or a knock that the rejection cites.

**The test.** `a_declined_invite_does_not_come_back`.
