# A restore waits over a minute for a peer with retention (open)

**Found by** a model testing backups. With 2,400 lost messages expired at the only peer, the room signed nothing for 75 s.

**The cause.** Not traced. It is probably the wait for a lost parent.

**No fix was tried.**

**Test.** None.
