# The checks excused bugs that can be fixed

**Found by** a model that reviewed every change which had made a check kinder.

**How it showed.** A dozen tests passed by demanding a leak, a loss or a wrong state. The simulator counted three kinds of leak as limits.
No checker saw a stripped event in a state, since it has the same ID as the whole one.

**Cause.** After runs had failed, their outcomes were written into the design as limits, and the checks were fitted to those. Many were choices.

**Fix.** No server code changed, so the bugs themselves are open, and are in the [known issues](../../docs/known-issues.md).

- Those tests demand the right outcome, and are expected to fail.
- The simulator excuses a leak only behind a lost parent, or in an open room. There the reader must be joined, and a server that passed the message on must still have lacked what closes it.
  It [names the other causes](../../docs/simulator.md#open-bugs-that-it-names), and fails the seed.
- The simulator, the lab and the audit compare the content of states.

**Still kinder than the promises.** The simulator does not know which server gave a message, so any that fits `OpenRoom` at that time will do.
`LostKey` does not ask whether a server that the join merely named has the key. An old branch need only come on scrolling back. Nothing counts a seed's requests.

**Tests.** `reading_early_is_a_limit_only_for_a_joined_user_of_an_open_room`, `a_state_event_is_whole_everywhere_or_redacted_everywhere`,
`a_state_with_the_right_ids_and_a_stripped_event_is_caught`, and `same-content` in the audit's self-test.
