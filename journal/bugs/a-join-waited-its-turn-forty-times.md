# A join waited its turn forty times

**Found by** a review, and traced in the logs of a full-size storm.

**How it showed.** In a clump of twenty, a resident took up to 1.5 s to send a join on, and the delegates had it 0.5 s after that. Alone, the two take 0.2 and 0.04 s.

**The cause.** The resident is short of a core just then. Each step of a join waited 50 to 150 ms on its async threads, and each read up to 0.5 s behind what earlier newcomers were fetching.

**The fix.** The steps of joins and delegations, and the loops of delivery and of the rooms' writers, run on a thread of their own. Their reads have a queue and a thread too.

**The test.** `a_prompt_task_and_its_pieces_run_while_the_async_threads_are_taken_and_its_workers_stay_on_those`, and the scenario `storm`.

**The cost.** Two threads, and a wake-up across threads for each transaction that we push. [The hops](../a-first-messages-hops.md) has the measurements.
