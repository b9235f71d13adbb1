# A scheduled message marked mentions as read

**Found by** a model testing everyday chat.

**How it showed.** A mention stopped counting when the server sent its reader's delayed event.

**The cause.** Every message showed that its sender had read what came before.

**The fix.** One that was sent as a delayed event does not.

**The test.** `a_scheduled_message_marks_no_mention_as_read`.
