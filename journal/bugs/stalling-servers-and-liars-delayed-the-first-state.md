# Servers that stalled or lied delayed the first state one after another

**Found by** models reviewing the search for a state.

**How it showed.** With several servers that told their version and never the state, full state took over ten minutes. Where only an older state could be had, each server that told a false one added two minutes.

**The cause.** One server is asked at a time and has up to five minutes, and a [roll call](silent-servers-were-waited-for-one-after-another.md) shows only who is up.
After an unusable older state, the search waited two minutes for the state at the join, even if all had denied that.

**The fix.** Once a server that answered the roll call has run out of time, the others are *sounded* (`fetch/state/sounding.rs`): up to 64 at once are asked for their list, and we hang up when an answer begins.
That server has the next turn, without a pause, and no more are sounded until the next timeout. Older states do not wait for one at the join that is widely denied and that nobody has told.

**The tests.** `servers_that_are_up_and_never_tell_the_state_do_not_delay_it_by_ten_minutes`, `a_false_older_state_delays_the_first_state_hardly_more_than_a_denial`.

**The cost.** From the third timeout on, up to 64 servers of each kind may make a list that we do not read.

**What is left.** Servers that begin an answer and then stall are still waited for in turn, and so are liars once anybody has told an unusable state at the join. Sounding gets past about 40 stalling servers a minute.
