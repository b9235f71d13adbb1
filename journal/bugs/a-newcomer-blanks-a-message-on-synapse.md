# A newcomer blanks a message on Synapse

**Found by** a model testing the core.

**How it showed.** Under `joined` history Synapse missed a message, and asked a newcomer for it. It kept the stripped copy that the newcomer had rightly been given. A Synapse in the newcomer's place does the same.

**The cause.** We serve what we hold, even if that is stripped and the asker is owed it whole.

**The fix.** A plain server is not served or pushed such a copy while a member that may read the message has it (`blank_copies.rs`). We ask up to four, its own server first.
One that is silent counts if it has answered in the last ten minutes. If none is left the copy is given, since Synapse drops what follows an event that it lacks.

**The cost.** Until Synapse hears from such a member, it lacks the newcomer's first messages too. Its request can take 3 s longer.

**What is left.** The message is blanked if all of those members have been silent for ten minutes, even if one comes back. It also was if none had reached Synapse [in five minutes](synapse-was-given-a-blank-copy-after-five-minutes.md).

**A server that is still seeking the content** used to serve what it had. It now withholds that too. There a member's copy shows whether it has the content, so one that is stripped does not count. For a message that we may not read, every copy that we get is stripped.

**The tests.** `a_plain_member_gets_a_newcomers_blank_copy_only_once_no_other_reader_is_left`, `a_plain_member_gets_no_blank_copy_of_a_message_whose_content_is_still_sought` and `an_honest_newcomer_blanks_no_message_on_synapse`.
