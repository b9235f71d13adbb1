# A sync after a rejoin is out of order (open)

**Found by** a model testing federation. In 4 of 22 rounds in which a partition healed just after a rejoin, a sync gave a conversation sorted by server.

**The cause.** Not traced. Early messages are probably shown in their order of arrival.

**No fix was tried.**

**Test.** None.
