# A join with one witness left

In a storm of twenty newcomers, joins took 6 s at the median and up to 10.4 s. By the luck of the seed six of the seven stand-ins
among the moderators were dead. Only the seventh had the keys of the dead, without which there was no join. A moderator's lone word counts once all others have answered or
failed ([080](080-whose-word-for-a-key.md)), and a silent one fails when connecting times out, after 10 s.

With five or six such witnesses, of whom three in ten are dead, I work out that this is one seed in 30 to 90. That is enough to decide a p99.

| | |
|---|---|
| The resident passes on what it has heard | Two residents that repeat one liar would count as two witnesses. And here they had never needed the keys. |
| The resident names the moderators that it has met | Those are the young ones, which have no keys of the dead. |
| **A join stops waiting** | Chosen. |

A search that a user is waiting for now takes a lone moderator's word a second after the owners' grace, if nobody else has said that it
knows the server. It takes only keys with the IDs that it was looking for, which the resident's events name. So the moderator cannot add one of its own, and a false
one does not verify those events. A lone join into that seed's room took 10.32 s before and 1.73 s after, one run each, at a load of 250 on 32 cores.

I first left it at that, and called it a price that a lying moderator's false key would stay if the honest witnesses were slow. But a fault may
cost time and never a right answer. So such a key is only *on approval*. The search goes on behind the join until all have answered or failed, and then finds
what it would have found had we waited. A key that does not stand is dropped and disputed, and the audit withdraws what it let in ([120](120-an-owner-needs-a-witness-to-unsay-an-event.md)).
A restart does the same to all that are still on approval, true or not. A resync and live events wait for all witnesses as before.
