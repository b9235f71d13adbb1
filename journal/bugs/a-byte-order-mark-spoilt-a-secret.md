# A byte order mark spoilt a key or a token

**Found by** a model saving each typed file as editors on other systems do.

**How it showed.** A signing key with the mark was refused as malformed, and the mark became part of a registration token. A file in UTF-16 was refused.

**The cause.** Only the parsers of TOML and YAML knew of the mark.

**The fix.** Settings, registrations, secrets and certificates are read through `encoding_rs_io`. A file in `storage.extra_ca` that has no certificate is refused. A parser's complaint names a no-break space, and no longer quotes Synapse's settings, which have secrets.

**The test.** `a_signing_key_is_the_same_with_a_byte_order_mark` and `a_key_file_may_have_a_byte_order_mark`.
