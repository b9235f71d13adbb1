# Strangers could make another stranger's message come twice

**How it showed.** After a thousand messages from one stranger, the repeat of a transaction by another was delivered again.

**Cause.** All strangers shared one list of message IDs.

**Fix.** Each of the last 4,096 strangers has its own list. Server names are free and the disk is not, so there must be some such number.

**Test.** `a_strangers_repeat_is_recognized_whatever_other_strangers_have_sent`.

**Cost.** A new table, and up to 200 IDs for each of those strangers.
