# Leave out only the losers

[041](041-cutting-the-timeline-for-older-clients.md) began an older client's timeline after the last state event that
lost in resolution. I took that to be rare. While a contested fork arrives nearly every sync has a loser near its end, so
such a client is shown almost nothing, its user's own messages included. In one `deep-fork` the four clients, two of them
of that kind, were shown 124,103 events of 146,080. The checker counts an event as passed once a limited sync has shown
something later, so that run kept its promises. If the traffic ends before the backlog does, nothing later ever comes.
That would explain the echoes that never showed in the starved runs; I did not repeat those.

Now the losers alone are left out. The timeline is still `limited`, and `prev_batch` still lies after the last of them,
so paging back finds them. It also repeats some of the timeline, which the specification tells clients to expect. A token
that paged through just the losers would avoid that, but would show them out of their senders' order.

On the same seed the clients were then shown 139,668 of 146,188.
