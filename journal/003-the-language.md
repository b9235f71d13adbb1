# Rust, on ruma

Two things decided it, and neither is raw speed.

**A thousand real servers must fit on one machine,** or claims about a federation rest on a model.
A minimal Rust server with TLS idles in under 6 MiB. Synapse needs 188 MB for a room a hundredth of
our size, and 2 to 3.6 GB for the whole one.

**The rules that servers must agree on should not be ours.** ruma has the identifiers, endpoint
types, canonical JSON, redaction, authorization rules and resolution for every room version, and
other homeservers run on it. Go has an equivalent in gomatrixserverlib, and would have been the
second choice; we could not obtain it to try, and Go cannot make partial and full state different
types as cheaply.

## Where we do not take ruma's word

Ruling 2 says to agree with Synapse. Each of these has a test that shows the difference.

| | ruma | Wade, as Synapse |
|---|---|---|
| A key and signature of small order | accepted | refused (`verify_strict`) |
| An event of exactly 65,536 bytes | refused | accepted |
| Adding or removing a level such as `ban` | also compares its default with the sender's power | compares only what is there |

Wade also asks for the authorizing server's signature on joins only, where ruma asks on any event
that names one. The third row reaches into resolution: see [005](005-resolving-the-difference.md).
Comparing with Synapse on random rooms later found a dozen more: see [085](085-synapse-as-a-second-oracle.md).

One thing we found ourselves. Who must sign an event depends on its content, and a third-party
invite needs no signature from its sender. In version 10 a redaction strips `third_party_invite`. Our
first draft chose the signers and then checked the content hash, so a forged invite with that field
added would have needed no signature, failed the hash, and been kept in redacted form as an ordinary
invite. Now the copy that we keep decides who must have signed.
