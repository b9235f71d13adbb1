# Of two pasts that no key tells apart, the first stands

## The problem

A room's founder is dead, and we have no first-hand key for it. One of our users has joined on a state whose root is unproven. Later a server that this state does
not have invites another user, tells another past, and denies the events of the first.

| | the first resident | the inviter |
|---|---|---|
| one world | has made up a past in which the founder opened the room | is a true member |
| the other | is a true member | has made up a past in which the founder invited it |

Both give us the same bytes. Either side can sign the founder's true events anew under its own key, since an event's ID does not cover signatures. Either can vouch
for that key, bring more servers, and serve a whole history.

## Options

| | |
|---|---|
| The later answer overturns the first, as ruling 4 has it | Then any stranger who gets one user to accept an invite puts all our users out of any room whose founder is dead, and can do it again at will. |
| The state with more servers wins | Names are free. |
| The closed room wins over the public one | The forger closes its room. |
| Keep both rooms, each for its own users | It would be right, but a room's ID names one room in every part of the server, and to every peer. |
| **The first stands, and the second user is refused** | Chosen. The forger must come before all our users, and gains no reader or writer by it. |

## The choice

Before a user with such an invite joins the room that we have, the inviter is asked for the unproven events under our join. If it denies one, the join is refused and the
operator is told (limit 8). A user who names one of our room's servers, or declines the invite first, joins ours. Once the first room has no user here, a join begins afresh.
A notary that has the founder's key settles the matter by itself.

Test: `a_user_who_is_invited_to_a_rival_past_is_put_in_neither_room_unasked`.

The same holds for a witness that adds an event with old auth events to the state at our join, or lacks a dead server's event. It cannot be told from an honest witness that
shows what the resident hid, or lacks what the resident forged. There the witness is believed, since one honest witness must be enough, and only a short history settles it.

## A true past of another room version

Before version 12 a forger also chooses the room's version. If the creator's server was silent then, the true room stayed out for good (W2), since a room could not change its version. Only the last option was built.

| | |
|---|---|
| Refuse the first join until the creator's server answers | No room whose founder is dead could be joined. |
| Purge the false room, and start another under its ID | Some twenty workers keep cursors and handles by a room's ID, so a purge needs a restart. |
| Believe a create event of the new version if it verifies | A dead founder's key may be a witness's word, and the new resident is a witness. |
| **Ask the creator's server at the later join, and change the version in place** | Stored events carry their hashes, and versions 6 to 11 differ only in rules. The join then overturns the false past as any other. |

## Whether it still stands

Yes. It costs such a join up to 2 s.
