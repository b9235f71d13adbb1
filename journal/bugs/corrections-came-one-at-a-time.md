# Corrections came one at a time, each with a re-authorization

**Found by** a full-size `storm-among-the-slow`.

**How it showed.** Five minutes after the load and the stalls had ended, all 50 newcomers were still flagged, and spent 58% of their CPU on authorizing again.
One of them took a correction every ten seconds, of one entry each, and had over a hundred states to go.

**Cause.** The resident had gone without a keyless change when it told the states beside the join. So each of them lacked that event, once its key came.
A comparison waits until the room is steady, and each correction has 20,000 to 40,000 events authorized again. Each also has every other witness heard again on that state, which costs a plain one a list.

Hearing witnesses side by side did not add corrections, since the same one is made only once. It did add lists: plain witnesses that differed at the common descendant went through the states while the Wade ones were still correcting them.

**Fix.**

- After a Wade witness's first correction it is asked for all the other states, as differences from the one that we now share. All are judged against the same steady state, and changed in one commit.
  They are still compared one by one afterwards, so disputes and answers are found as before.
- A hearing looks at the common descendant again after anybody's correction, and not only after its own.
- A plain witness that is to be heard again on many states is heard as it was the first time, by one list that stands for those which decide nothing else.

**Test.** `a_wade_witness_corrects_all_the_states_that_lack_one_event_in_two_steps`.

**Cost.** One request for each 32 states after a correction.

**What is left.** The storm among the slow [still does not come to rest](../the-storm-in-three-seconds.md#among-the-slow). Each event that we lack altogether still takes two re-authorizations. Plain witnesses still correct one state at a time. These states lie before our join, so their parents have none, and they cannot be derived.
