# A recording lost its content type

**Found by** a model testing clients.

**How it showed.** An upload of type `video/webm;codecs=vp8,opus` was served as `application/octet-stream`.

**The cause.** A type with an unquoted comma was dropped, since browsers take the last of several types.

**The fix.** It loses only its parameters, if they have no slash. Files that were stored without a type stay so.

**The test.** `a_browser_is_never_invited_to_run_a_file`.
