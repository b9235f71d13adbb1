# One user's burst stopped all to-device messages from their server

**How it showed.** Ten messages of 58 kB to a user with 140 devices, and nobody's room keys from that server arrived again.

**Cause.** The transaction cost more than a server may spend in a minute, and each repeat paid again for the EDUs that were already stored.

**Fix.** A repeat is recognized first and costs nothing, also if its server has become a member or a stranger meanwhile. A message for all
devices is paid for once. An EDU that costs more than a whole share is taken when the share is full. Each user has half of their server's
rate, and an EDU that is refused holds back only its own sender's.
In our own queue senders take turns, so that nobody waits for another's backlog.

**Test.** `a_sender_does_not_wait_for_anothers_backlog`,
`a_sender_over_the_rate_holds_up_nobody_and_pays_nothing_for_repeats`, `a_message_for_all_of_many_devices_is_paid_for_once`,
`a_repeat_is_recognized_though_its_server_has_joined_a_room_meanwhile`

**Cost.** The protocol refuses only whole transactions. So what a peer has not yet put into the refused one waits until the rate lets that
through.
