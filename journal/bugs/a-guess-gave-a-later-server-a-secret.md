# A guess gave a later server a message that was not for it

**How it showed.** A server that had joined on another branch was given a message that was sent under `joined`. It took no attacker.

**The cause.** For a message that was waiting, the current setting stood in, though a stricter one was waiting before it. For one from below our join, the state at that join
stood in, with its setting and its members. Only our own users were kept from such a message.

**The fix.** The nearest 32 ancestors of a message without a state are searched for a stricter setting. And an assumed state opens a message to a server only if the setting cannot
have changed, or that server's join is older than the message.

**The tests.** `a_waiting_message_is_not_for_a_later_server_if_a_stricter_setting_waits_before_it`, `an_assumed_state_gives_no_older_message_to_a_server_that_joined_after_it` and
`an_assumed_state_opens_nothing_that_may_be_older_than_its_setting`.

**The cost.** In such a room, a peer gets a message from below our join from another server, or once our state is full.

**What is left.** A setting that is missing or further back is not seen, and a message on an old branch can be deeper and later than a join that it does not follow. So the guess is now [put off](../giving-on-a-guess.md).
