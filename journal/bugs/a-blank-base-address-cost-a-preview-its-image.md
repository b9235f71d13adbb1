# A blank base address cost a preview its image

**Found by** a model testing the clients' fixes.

**How it showed.** A page with `<base href="about:blank">` was previewed without its image.

**The cause.** [Any base address counted](previews-misread-charsets-and-base-addresses.md), even one that no link can be relative to.

**The fix.** Only a web address counts.

**The test.** `a_base_that_is_no_web_address_is_ignored`.
