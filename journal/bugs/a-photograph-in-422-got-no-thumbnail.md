# A progressive photograph in 4:2:2 got no thumbnail

**Found by** a model testing everyday chat.

**How it showed.** One of 24 megapixels gave 413.

**The cause.** It takes seven bytes a pixel, and the limit of 144 MiB allowed for six.

**The fix.** The limit is 168 MiB.

**The cost.** The one decoder can take 24 MiB more.

**The test.** `a_progressive_photograph_of_24_megapixels_gets_a_thumbnail`.
