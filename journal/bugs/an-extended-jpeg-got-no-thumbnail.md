# An extended JPEG got no thumbnail

**Found by** a model testing clients.

**How it showed.** A sequential JPEG of 24 megapixels with an SOF1 frame got 413.

**The cause.** Only SOF0 was known to need no memory beside its pixels.

**The fix.** SOF1 is decoded in the same way, and is now measured so.

**The test.** `an_extended_jpeg_of_24_megapixels_gets_a_thumbnail`.
