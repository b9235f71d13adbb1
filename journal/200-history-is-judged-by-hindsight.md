# History is judged by hindsight

In `chaos-short` a server that joined during a forgery showed 37 rejected events in `/messages`; in a run
of 72 servers, several showed 175. Backfill made check 4 and no other, and a banned user who cites their
old membership passes that. Check 5 needs the state before each event, and history comes without states.

1. *As Synapse does:* ask `/state_ids` at each parent that a batch lacks, and work forwards. Exact, but a
   batch of 100 from a busy room ends in dozens of such parents, at 19 MB each.
2. *Ask Wade peers for differences.* Exact too, but they grow as the user scrolls, each is written into the
   trie, and plain peers would still need 1.
3. *Read the past out of the present.* A member event or a change of levels cites the one that it replaces.
   So the state at our join gives each of those slots a line of predecessors, and what was in force at an
   event is the newest of them with a smaller depth. It costs no request and writes nothing. Built.

What hindsight forbids is hidden, and not rejected. It is an estimate, and a rejection would cascade into
the state. It errs towards hiding an honest message that crossed its sender's ban, which a server that was
there would often have soft-failed. During partial state it knows few members, so the review that ends
partial state goes over the backfilled rows again, and withdraws with the usual notice.

On 400 of the random tests' graphs, which are nothing but forks and fights for power, hindsight alone hid 185 of 11,998
accepted events, and showed 11 of the 36 that only check 5 rejects. So it is no verdict. A sender can fool it with a
right that they held on a branch beside the event, or by claiming a smaller depth. That gains nothing: with old parents the same event is
valid everywhere. All the same, a Wade peer lists in its answer the events that it rejects. Its word is worth
as much as a state that it might tell, and costs nothing. It can hide only what it could have withheld.

One case cannot be read off. An auth event that is in no line, and that hindsight forbids, is either forged
or from a branch that lost a resolution. Hiding all that cites it would lose one side of a partition, so we ask
for the state before it, oldest first. A forged chain of any length costs one request.
