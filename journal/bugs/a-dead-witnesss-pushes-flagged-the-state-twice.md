# A dead witness's pushes flagged the state for twenty minutes

**Found by** a tester.

**How it showed.** The only witness died in the middle of a backlog, and the flag was still up after 847 s. Ruling 39 ends it after ten minutes. In a repeat it ended after 1,211 s.

**Cause.** What a witness has pushed is kept in two lots, so that a wait for the first has an end. When the first was given up, the second was taken for new. It had another ten minutes, and held up changes for another two.

**Fix.** Each lot remembers when it was last named, and the second has only what is left of its own time.

**Test.** `what_a_witness_pushed_before_it_died_flags_the_state_for_ten_minutes_however_many_pushes_it_was`.

**Cost.** None.
