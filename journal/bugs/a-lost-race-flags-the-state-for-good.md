# A lost race flags the state for good

**Found by** a tester, in one run of a mixed load. It is not mended.

**How it showed.** Honest servers kept the interim flag after a race with a ban or an ACL. Twenty repeats of that run on two builds did not show it.
So we crossed nine kinds of event by a server's only user with four ways to remove that user, on three real servers. Two of the 36 leave all three flagged as `Contested`, in whichever order the events arrive:
a kick or a ban, which crosses both its sender's ban and a change of the join rule to `invite`. No race with an ACL did, so the tester's may have had another cause.

**Cause.** The kick is [set aside](../which-heads-count.md), and would lose in resolution too. But it makes its target's membership a conflict. That join is then judged again by the new rule, and fails.
So to count the kick would drop an innocent member. It can never be merged away, and ruling 3 flags the state while such an event would change it.

**Why it stays.** The flag tells the truth. A Synapse that had the kick first counts it, and has another state than ours from the same events. We learn that only when it next speaks.

| not built | |
|---|---|
| Flag only if the event would put its own author's server back in | It covers two servers that put each other out. It leaves the silent Synapse unflagged, and two sides whose resolution removes both authors. |
| End the flag once every witness has named heads without the event | It takes a saved account for each event that is set aside, and a member that is no witness may still count it. |

**Test.** `a_kick_that_crosses_its_senders_ban_and_the_rooms_closing_leaves_no_flag`, which is expected to fail.
