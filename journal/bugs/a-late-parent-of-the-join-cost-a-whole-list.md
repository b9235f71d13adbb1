# A late parent of the join cost a whole list

**Who found it.** A review of why CI had refused a submission.

**How it showed.** `two_lists_give_the_states_of_many_branches_from_one_fork` counted three lists now and then. With one of the join's eight parents held back it always did, and with six it counted six.

**The cause.** The [short cut](../fewer-lists.md) was taken once, for the boundary events that had come by then. An earlier mend had the test hold the first list until all had come, which only hid this.

**The fix.** Parents that are still to come count when we judge whether the walk is worth it. The walk and its lists are kept until they have come, and their states follow from those lists.
Waiting for them would have needed a timer, and would have let one slow parent delay every other state.

**Test.** `a_parent_of_the_join_that_comes_late_costs_no_list_of_its_own`. The older test holds nothing back any more.

**The cost.** The skeleton, up to 10 MiB, may be kept until the resync ends. Each batch of late parents has the states worked out once more, which took 3 s off the writer in the largest room. A list of that room is 19.5 MB.
