# The losses that were known in 0.2, and what became of each

| loss | outcome |
|---|---|
| Messages are never pushed to a member whose key came late. | [Fixed](bugs/messages-were-never-pushed-to-a-member-whose-key-came-late.md). |
| Synapse is given a blank copy after five minutes. | [Fixed](bugs/synapse-was-given-a-blank-copy-after-five-minutes.md), unless all who have the message are silent. |
| A redone purge drops an undelivered message. | [Fixed](bugs/a-redone-purge-dropped-an-undelivered-message.md). |
| A device gets a message twice after a restore. | [Fixed](bugs/a-sleeping-device-got-a-message-twice-after-a-restore.md). |
| A restore gives a linked account to a namesake. | [Fixed](bugs/a-restore-gave-a-linked-account-to-a-namesake.md). |
| A bridge misses or repeats what was shown ahead of a gap. | [Fixed](bugs/a-bridge-missed-or-repeated-what-was-shown-ahead.md). |
| A message behind a lost parent never reaches a later server. | [Impossible without a leak](a-message-behind-a-lost-parent.md). |
| A to-device message that is nested 110 deep is lost. | Not real now. It is refused with 400 from 100 on, and one of 90 arrives, here and over federation. |
| A leave that was sent under an ACL's denial does not come once that is lifted. | Not reproduced. It came after 3 and 4 s, with and without another member on that server. |
| Receipts are lost when a lazy client turns eager. | Not real now, by reading only: a room that was held back is given all its receipts. |
| The audit's `rewinds` 110103 breaks `held`. | Not real in one replay. The newcomer held those six messages stripped, and rightly refused them to two plain servers. The survey expected 503 for that and got 403, so it asked no third. It now goes by the error's code. |
| The others | Open, as below. No fix was built for any of them, and each has a test that is expected to fail. |

## Messages under a join that was lost with its only witness

Synapse takes such a message only with the state before the lost join. If the newcomer's state was still partial, no living server has ever known that state. The lost events may have changed it, so the state at the new join is no stand-in, and Synapse would keep a false one for good.
To send the content again under the new join would give it another ID. Wade members, which show the first copy, would then show both.

## The only holder of a late message leaves

The audit's `backdating` 8102 kept `held` in one replay at `3f5e842b`, and a rejoin has been mended before. What is left is a holder that stays out, among peers that tell no state to a server which is out. It cannot know who may read the message.

## A bridge's event is overtaken at the end of an outage

A bridge that fails on every message, and recovers at the second, has answered just as one that can never take the first. So either a bad event stops its room for ever, as in Synapse, or the second is tried at some time.
To try other rooms' events first would make the overtaking rarer for a bridge with many busy rooms, and would not end it.

## A snapshot that has the ledger in it

A file system or a machine that is rolled back has the same bytes, inodes and times as one that was merely stopped. Two cures would each change what operators rely on.

| cure | what else it does |
|---|---|
| `wade restored` counts a ledger that shows no loss as none. | It then removes all passwords of a server that has lost nothing, or whose first start has already redone its ledger. Several of our stories run the command on such a server, and go on with their sessions. |
| Once a peer shows one of our own events that we lack, all sessions end. | The guide promises that a client with a token from before the copy carries on. And the thief has the session until that proof, which a quiet server never gets. |

Neither is impossible. Both need a decision on which of the two harms is the default.
