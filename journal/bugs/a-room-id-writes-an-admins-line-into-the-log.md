# A room ID wrote lines into the log

- **Found by** a model testing accounts, moderation and bridges.
- **How it showed.** Line breaks in it forged a line.
- **Cause.** Fields were not escaped.
- **Fix.** The text format escapes control characters in all fields.
- **Test.** `a_room_id_cannot_write_a_line_into_the_log`.
