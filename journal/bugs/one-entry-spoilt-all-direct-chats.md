# One entry spoilt all direct chats

**Found by** a model reading the code.

**How it showed.** With one `null` in `m.direct`, sliding sync called no room direct.

**The cause.** Content that did not parse as a whole counted as empty.

**The fix.** Each entry is read alone.

**The test.** `a_malformed_entry_of_direct_chats_spoils_no_other`.
