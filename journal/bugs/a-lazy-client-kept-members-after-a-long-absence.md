# A lazy client kept outdated members after a long absence

**How it showed.** A client slept while its user left and joined again, and woke under partial state. If over 1,000 events had passed, it was never told who had left meanwhile.

**The cause.** The state in which a participation ended was forgotten after so long an absence, to spare every client the corrections.

**The fix.** The ends of the last 64 participations are kept. Only users whom the room had then are corrected against one.

**The tests.** `clients_are_told_what_became_of_the_members_however_long_the_absence_was`.

**The cost.** When the state turns full, a returning user's lazy client gets every member who has changed since. In a large room that can be thousands.
