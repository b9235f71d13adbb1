# Old invites stalled all traffic to their server

**Found by** a tester.

**How it showed.** Our users had 600 open invites from one Synapse. Just over a minute after a start, a message to it waited 9 s and a claim of a key 10 s. With 1,200 a claim failed.

**Cause.** Each invite has a task with the same pauses, so all [asked](../asking-about-invites.md) at once. Synapse slows a server that asks over ten times a second, and our other requests waited behind the questions.

**Fix.** Unprompted questions to one server take turns, so its own speed sets their pace. A question about an invite that it has put in doubt does not wait.

**Cost.** A server that hangs costs 10 s for each of its invites, before the others of that room are asked.

**Test.** `a_server_is_asked_about_its_open_invites_one_at_a_time`
