# A message beside a join that lost stayed unreadable

**Found by** a model testing the room engine.

**How it showed.** A join crossed the closing of a room and lost under partial state. After an invite and a second join, the shared history lacked a message from beside the first.

**The cause.** That message had no known state. The history gave one, so no peer was asked, but it was used only for the verdict and not for who reads.

**The fix.** A state that is derived for an event of such a participation is recorded.

**The tests.** The story `a-message-beside-a-join-that-lost-is-shown-after-a-rejoin`. It waits until the user sees each invite, since a join changes nothing while their server counts them in.
