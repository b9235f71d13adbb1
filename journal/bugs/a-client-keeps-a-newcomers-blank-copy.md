# A client keeps a newcomer's blank copy (open)

**Found by** a model testing federation. A server that was cut off from an author took the message stripped from a newcomer. It recovered the text, but no sync gave that.

**The cause.** By reading, a stripped copy is withheld only from plain servers, and is shown at once.

**No fix was tried.**

**Test.** The story `a-running-client-gets-a-message-that-first-came-blank-from-a-newcomer`, which is expected to fail.
