# A message that crosses its sender's mute stays hidden

## The problem

Limit 3 says that a message from a user whom nobody removed is shown. But if the power levels silence its sender while it is on its way, it is
soft-failed, as the specification demands. `a_message_that_crosses_its_senders_mute_is_held_but_hidden` shows that.

## Why there is no fix

Take two stories. In the first, Bob speaks during a partition, and a moderator mutes him on the other side. In the second, Bob has seen the mute, and his
server signs a message with the parents and the date of the first story. The event is the same, byte for byte, and can reach us at the same moment, since a partition can
last for any time. So we must treat both alike. To show it is to let any muted user speak on for ever, and to end announcement rooms.

| what might tell them apart | why it does not |
|---|---|
| The date, or the depth | The sender chooses both. |
| A short time of grace after the mute | It helps the evader just as much, and fails the honest sender in any longer partition. |
| Another server has built on it | Wade does so with every soft-failed head, to merge it, and a second server name is free. |

## The choice

We follow the specification, as Synapse does. The message is held, passed on, and counts in the graph. A server that had it before the mute shows it.

## Whether it still stands

Yes.
