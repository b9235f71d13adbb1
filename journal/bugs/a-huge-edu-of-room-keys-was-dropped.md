# A huge EDU of room keys was dropped

**Found by** a model reading the limits on sizes.

**How it showed.** An EDU with over 24 MiB of to-device messages was acknowledged, and no device got its message.

**The cause.** A large transaction was split only between EDUs.

**The fix.** Such an EDU is cut between its messages, in the file (`large_transaction/pieces.rs`). Each piece has a message ID that follows from the original and from where the piece begins, so a repeat delivers nothing twice.

**The tests.** `a_key_is_delivered_though_its_edu_has_over_24_mib_for_other_devices`, `each_user_of_a_huge_edu_gets_their_key_once_though_it_is_repeated`.

**The cost.** The EDU is read once more. A device that one piece names, and that another reaches by `*`, gets both messages. One message of over 24 MiB is still invalid.
