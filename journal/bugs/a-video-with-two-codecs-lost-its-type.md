# A video with two codecs lost its type

**Found by** a model testing everyday chat.

**How it showed.** `video/webm; codecs="vp8,opus"` was served as `application/octet-stream`.

**The cause.** Any type with a comma was dropped, since browsers take the last of several types.

**The fix.** A comma in a quoted parameter costs only the parameters. Files that were stored without a type stay so.

**The test.** `a_browser_is_never_invited_to_run_a_file`.
