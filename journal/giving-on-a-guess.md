# What a server is given on a guess

## The problem

Who may have a message follows from the state before it. A disclosure cannot be withdrawn, so we would rather give nothing until that state is known. But an ancestor may be lost for good, and its descendants must still
spread (`saved`). And a newcomer has only its resident's word for minutes, and must be heard at once (`join`).

We used to guess at once. In the simulator a banned server asked a peer for a later message, and got it, while that peer was still fetching the ban.

## Options

| for a message without a state | |
|---|---|
| Give it to nobody | Not built. One lost event would keep all its descendants on the servers that happen to have them. |
| Give it redacted | Not built. Synapse keeps the first copy, so any late parent would blank a message for good. |
| Give it once a peer has denied the ancestor | Not built. A second server is asked after 300 ms, and denies whatever is still on its way to it too. |
| Withhold it for as long as we expect to learn the state, and then guess | Built. |

## The choice

**What we are about to know better is withheld until we do, unless it is public.** Another server's message that has no state is given to nobody for two minutes after we take it up, by any way out.
By then the ancestor has come, or a peer has supplied the state, or both have been denied.

*Public* means that anybody may join and history is shared, as far as we know, and that the server was there before the message. Gossip in a large room would otherwise stop at every gap. A server that a missing ban puts out of
such a room could join it again with another user.

In any other room, a message whose ancestor is lost spreads two minutes later for each server that has to pass it on, and a restart begins the wait again.

## What no rule mends

Each of these is a pair of rooms that look the same to us, and in which the promises ask for opposite things.

| in one room | in the other | we choose | test |
|---|---|---|---|
| The missing ancestor is harmless, and lost. The message must spread. | It is a ban or a stricter setting, on a server that stays out of reach. | to give, after the wait | `a_message_behind_a_ban_that_we_lack_is_not_given_to_the_server_that_this_puts_out`, `a_message_behind_a_stricter_setting_that_we_lack_is_not_given_to_a_later_server` |
| A message follows a server's join by way of a lost event, and its sender's clock is slow. | It was sent before that join, on another branch. | to withhold, unless history is shared | `if_nobody_can_tell_its_state_a_message_goes_to_the_servers_that_were_in_at_a_known_ancestor` |
| The resident lists a member, which must hear our user at once. | It lists a server that has left. | to give | `a_server_whose_leave_the_resident_lacks_is_not_given_our_users_messages` |
| A witness is dead for good, and the room must open again. | It is slow, and knows of a ban that the resident hid. | to refuse joins for two minutes, and then to open | `a_dead_witness_does_not_keep_a_new_room_closed`, `a_user_whose_ban_the_resident_hid_is_let_in_if_nobody_else_answers` |

Under partial state we could give a listed server our own users' events and nobody else's. But Synapse asks whoever pushes an event for its parents, once, and drops the event if they do not come. So our user would go unheard.
Nor would it keep a secret: a resident that lies, or has been deceived, is sent every message and serves it to that server itself. The same goes for a message beside our join whose state we only assume.

## Whether it still stands

No. [Who reads now follows from a state](who-reads.md), and the wait and the guess are gone.
