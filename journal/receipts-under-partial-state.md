# A receipt of an unknown user is shown

## The problem

Under partial state a member server can send a read receipt for a user whom it has invented (W204). Full state [removes it](bugs/receipts-of-invented-users-stayed.md), but a client that was shown it keeps it.

## Why it stays

The plan was to hold such receipts back until full state. But two histories are the same bytes until then, and need opposite answers:

1. The user is a real member whom the partial state omits. Complement's `CanReceiveReceiptDuringPartialStateJoin` demands the receipt in `/sync` before the resync ends.
2. The user is invented, and the receipt should never be shown.

Matrix has no way to take a receipt back. We show it, since nearly all are true, and a false one only puts a picture beside a message.
