# A redacting ban that lost blanked all that its target said afterwards

**Found by** two testers, each by themselves, before any release had the feature (MSC4293).

**How it showed.** Two moderators on two servers banned a user at the same moment, with the flag that redacts. After his unban and return, all that he said was blank, for good. A kick that crossed a change of name did the same.
Three more came within the hour:

- An unban brought back the messages of a user with 64 member events.
- A thread of over 200 replies still counted the hidden ones.
- A newcomer showed a hidden message until its state was full.

**The cause.** A message was covered if the ban had a row in the log and was not among the member events that the message cited. A ban that loses is cited by nothing, so it covered the whole future.
The others have a deeper cause: such a ban redacts without naming what. So every reader of an index, and every server with partial state, must know the sender's past to know whether a message is shown.

**The fix.** The feature is taken out. Covering only what does not descend from the ban would have cured the loss, at the price of a bounded walk for each such message. It would not have cured the newcomer, which lacks the ban, and is given
the message whole because other servers would go on seeking its content. Mjolnir sends ordinary redactions as well, and `wade users redact` does the same. The code is in `e546351d`, and [its design](../stopping-a-raid.md#a-ban-that-redacts-msc4293) is on record.

**The test.** None: the flag is ignored, as in `74815e76`. The feature's three tests went with it.

**Cost.** A raider's hundred messages take a hundred redactions again, about 15 s. Each message that is shown is spared a hash of its sender.
