# An upload outlasted a suspension

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** A slow upload was kept and served.
- **Cause.** The session was tested only before the transfer.
- **Fix.** It is confirmed again before the commit.
- **Test.** `an_upload_under_way_ends_with_a_suspension`.
