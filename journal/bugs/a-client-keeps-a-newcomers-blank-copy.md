# A client keeps a newcomer's blank copy

**Found by** a model testing federation. A server that was cut off from an author took the message stripped from a newcomer. It recovered the text, but no sync gave that.

**The cause.** By reading, a stripped copy is withheld only from plain servers, and is shown at once.

**The fix.** A message that gets its content is marked as withheld, so the gap of the next `limited` sync gives it again.

**The test.** `a_running_client_gets_a_message_that_first_came_blank_from_a_newcomer`.
