# A forgery rides on a supplied state

**How it showed.** In room version 12 a demoted moderator banned a member. The ban was on old parents, and a message cited it beside an
invented parent. Likewise a forged join came into a closed room inside a stale state, and won when a cross-check had brought that state up to date.

**The cause.** Both made a state that was the present one with a forgery in it. Resolution in version 12 ignores what two states share, so it
never saw the demotion or the closing.

**The fix.** No entry that our present state forbids stays in a supplied state, whether a peer listed it or a parent has it. And in a replay,
what has been replaced allows nothing more.

**The tests.** "a parent on an old branch brings nothing into a supplied state that our own forbids" and
`a_forgery_that_loses_in_a_stale_state_does_not_win_when_that_is_corrected`.

**The cost.** One check for each entry in which such a state differs from ours. An event that rests on a loser of a race is rejected, and not
merely soft-failed, until its gap is filled.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `a_parent_on_an_old_branch_does_no_more_beside_an_invented_one_than_it_would_alone`.
