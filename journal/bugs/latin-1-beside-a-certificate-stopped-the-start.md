# Latin-1 beside a certificate stopped the start

**Found by** a model testing recent fixes.

**How it showed.** A PEM file with a name in Latin-1 before its block was refused as not UTF-8.

**The cause.** Since [the fix for byte order marks](a-byte-order-mark-spoilt-a-secret.md), it was read as a string.

**The fix.** It is read as bytes, and decoded only if it has a mark.

**Test.** The story `a_certificate_with_latin_1_before_it_is_read`.
