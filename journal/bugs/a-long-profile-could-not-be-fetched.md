# A long profile could not be fetched

**Found by** a model testing other servers' bug reports.

**How it showed.** A Cyrillic profile of 30 KB on Synapse gave 502.

**The cause.** The answer's limit of 64 KiB counted Synapse's escapes.

**The fix.** It allows for a whole profile with every byte escaped.

**The test.** `a_long_profile_in_cyrillic_can_be_fetched`.
