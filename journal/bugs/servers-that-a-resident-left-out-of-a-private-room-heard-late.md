# Servers that a resident left out of a private room heard a newcomer late

**Who found it.** The scenario `wild-short`, in CI.

**How it showed.** In a room by invitation, the resident left four servers out of its list. Three witnesses named them within 0.3 s, and yet they heard the newcomer only at full state, after 7.4 s.

**The cause.** To keep [one stale list](a-newcomer-sent-to-a-banned-server-on-a-stale-list.md) from adding a reader, no list could add one unless the room was public.

**The fix.** There it now takes two witnesses' lists.

**Test.** `it_takes_two_witnesses_lists_to_add_a_reader_to_a_private_room`, and that scenario.

**The cost.** Two witnesses that have both missed a ban can add its server, as one stale resident can. With a single Wade witness besides the resident, those who are left out still wait for full state.
