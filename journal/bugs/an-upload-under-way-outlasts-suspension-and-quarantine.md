# An upload outlasted a suspension

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** A slow upload was kept and served.
- **Cause.** The session was tested only before the transfer.
- **Fix.** It is confirmed again before the commit.
- **Test.** The story of the same name as this file.
