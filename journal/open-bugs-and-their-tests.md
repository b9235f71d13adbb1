# Open bugs and their tests

A model wrote these expected failures. Models had found the bugs, most of them while reading [the caveats](operators-caveats.md) and [the bounds](beyond-the-bounds.md). No fix was tried here.

| Cause | Test |
|---|---|
| An invite cannot be delayed. | `a_delayed_invite_is_imported` |
| An encrypted event that is not sticky passes for a message. | now a limit: `a_calls_encrypted_signalling_marks_the_room_as_read_as_a_message_does` |
| At the greatest depth only a clock says what is older than our join. | now a limit: `a_postdated_ancestor_of_our_join_is_no_news_though_its_parent_never_comes` |

## What did not reproduce

A model testing rooms saw that a user who had left a world-readable room was shown blank copies of later events. Ten stories on three real servers showed none. The room was opened before or after the exit, and that was a leave,
a leave in a partition, a leave before another user's join, or a kick during an outage, with and without repair. Each later event was whole or absent.

In the two of those with `repair = false`, the user did not stay joined at home either, though the kicker's server was dead.
