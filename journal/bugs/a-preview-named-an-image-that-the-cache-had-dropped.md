# A preview named an image that the cache had dropped

**Found by** a model testing clients.

**How it showed.** For up to an hour, a preview's image gave 404.

**The cause.** The preview was remembered for longer than the media cache kept its image.

**The fix.** Such a preview is made again.

**The test.** `a_preview_names_no_image_that_the_cache_has_dropped`.
