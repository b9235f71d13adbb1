# Receipts and presence were acknowledged and dropped

**How it showed.** An EDU of over 256 KiB was dropped whole, as were receipts with one malformed among them. Only the first 500 receipts or
100 updates of presence were read. A sync had 250 receipts of a room.

**Cause.** The bounds were on what we read, after we had acknowledged it.

**Fix.** An EDU of any size is read, in memory of about that size, and a malformed receipt is passed over alone. A sync has 10,000 receipts
of a room. That bound stays, since members choose how many there are and every client would be sent them all. The rest now
[come in further syncs](a-sync-dropped-older-receipts.md).

**Test.** `an_edu_that_is_too_large_is_either_taken_or_refused`, `every_receipt_of_a_large_edu_reaches_a_client`.

**Cost.** Larger syncs in rooms with many readers, and more work for one transaction of a member.
