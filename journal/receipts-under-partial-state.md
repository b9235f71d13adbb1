# A receipt of an unknown user waits for full state

## The problem

Under partial state a member server can send a read receipt for a user whom it has invented (W204). Full state [removes it](bugs/receipts-of-invented-users-stayed.md), but a client that was shown it keeps it:
Matrix has no way to take a receipt back.

## Options

| | |
|---|---|
| Show them all | We did at first. An omitted member's receipt and an invented user's are the same bytes, and Complement's `CanReceiveReceiptDuringPartialStateJoin` demands the first in `/sync` before the resync ends. |
| Hold them all back | That fails Complement's test. |
| Hold back all but a plain resident's | Complement's receipt comes from the resident. But a liar can pass for a plain server, so it would gain nothing over the next. |
| **Hold back all but the resident's** | Built. The state is its word anyway. |

## The choice

The receipts are stored as before, and left out when they are read with a partial state. The pass that deletes invented users' receipts at full state gives the others a new position, so running clients get them.
It cannot tell which were held back, so a client may get one twice, which changes nothing. The price is that most readers' pictures come up to a resync late.
