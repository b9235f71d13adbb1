# Servers that stalled or lied delayed the first state one after another

**Found by** models reviewing the search for a state.

**How it showed.** With several servers that told their version and never the state, full state took over ten minutes. Where only an older state could be had, each server that told a false one added two minutes.

**The cause.** One server is asked at a time and has up to five minutes, and a [roll call](silent-servers-were-waited-for-one-after-another.md) shows only who is up.
After an unusable older state, the search waited two minutes for the state at the join, even if all had denied that.

**The fix.** Once a server that answered the roll call has run out of time, the others are *sounded* (`fetch/state/sounding.rs`): up to 64 at once are asked for their list, and we hang up when an answer begins.
Each that is sounded in vain makes room for two more that have never been, up to 512: 64 alone got past only 40 a minute.
The one that begins has the next turn, without a pause, and no more are sounded until the next timeout. Older states do not wait for one at the join that is widely denied and that nobody has told.

**The tests.** `a_thousand_stalling_servers_do_not_delay_the_first_state_by_ten_minutes`, `servers_that_are_up_and_never_tell_the_state_do_not_delay_it_by_ten_minutes`, `a_false_older_state_delays_the_first_state_hardly_more_than_a_denial`.

**The cost.** From the third timeout on, up to 64 servers of each kind may make a list that we do not read. If none of them begins within 90 s, the others are asked sooner, but only their first time.

**What is left.** A sounding has since come to read 256 KiB (`an_answer_that_begins_and_then_stalls_does_not_flow`). Servers that stall only after that are still waited for in turn, and so are liars once anybody has told an unusable state at the join. Sounding gets past about 340 stalling servers a minute.

**What failed.** Once the state at the join was widely unusable, we let each server waste one download of an older state without the two minutes. A room whose honest states are all unusable then made more whole downloads than
`other_events_and_servers_still_get_turns_if_no_witness_has_a_usable_state_at_the_join` allows, and eight liars still took over ten minutes. So
`liars_about_an_older_state_do_not_delay_it_by_ten_minutes_if_the_one_at_the_join_is_unusable` is still expected to fail.
