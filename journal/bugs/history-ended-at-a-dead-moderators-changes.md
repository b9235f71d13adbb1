# History ended among a dead moderator's changes

**How it showed.** In the audit's `everything` (seed 110101) a newcomer without a notary lacked 12 messages of living users. Its log said that a state had an event that "cannot be had or verified".

We played it on real servers. The founder changes the topic or the visibility between runs of five messages of another server's user, and dies. A newcomer then scrolls.

| | messages | first scroll |
|---|---|---|
| 12 topics, and history has always been shared | 60 of 60 | at once, since no state is needed |
| 12 topics, and the visibility is set late | 60 of 60 | 225 s |
| 30 topics, and a third server that has none of that history | **30 of 150**, and then the scroll ends | 125 s |

**Cause.** A state does without a keyless event only after 20 s, in case its server is restarting. A page's states are asked for one by one, and each had another such event, whose 20 s began only then.
Each wait counted against the server that had given the page. After two minutes it was given up, though history had moved every 20 s. If anybody else had answered, the rest was then lost.

**Fix.** There are three parts, which were tried only together.

- The 20 s of all a page's keyless changes begin when it comes.
- A server's two minutes begin anew whenever its page has moved the frontier.
- While a server that has given a page has its minutes, nothing is lost. Before, it had none once history had passed any loss.

The last of those scrolls then had all 150, in 120 s. A page still waits twice: for its own changes, and for the older ones in the state at its start.

**Test.** `history_has_every_message_of_the_living_between_a_dead_moderators_changes`.

**Cost.** A member that gives a page and withholds its states can hold up a scroll for two minutes after an earlier loss too.
