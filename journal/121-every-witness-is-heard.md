# Every witness is heard, not a panel of three

Ruling 9 assumes one honest witness, but [081](081-one-question-for-all-anchors.md) heard three servers and
[084](084-a-second-opinion-before-the-first-use.md) two moderators. I took the result to be a late correction. Reading
the machine showed four ways in which an honest plain server was never heard at all:

| the honest server | now |
|---|---|
| came after a panel of accomplices | all of `via` and the moderators are heard, and 32 live senders by lot |
| failed once, while an accomplice answered | it is asked again, for about an hour |
| came after twelve dead ones, with which every round began and ended | only strangers count towards that limit |
| listed one event that we could not verify, which spoiled its whole answer | the rest counts at once, and it is asked again |

The panel still goes first. After it Wade servers cost a digest each. Plain ones cost a whole list, 19 MB in our
room, so they take turns, one every 30 s. None of this is on the path of a join.

Before the room turns full, every Wade witness is now asked, six at a time, where they had been asked one by one.
Sixteen witnesses take three round trips. The price is that one which has just died holds the resync for its 3 s
even when two others have answered.

**What is left.** A lie is shown as complete, until the checks correct it, if the only honest servers are plain,
mere senders, or slow. Waiting for those would cost every honest join 30 s, or as long as a dead server takes. A plain
sender is missed if it first speaks after the checks have ended, or loses the lot. And a sender is a stranger, so it
restores only what would still win today ([082](082-a-witness-can-add-but-not-remove.md)).
