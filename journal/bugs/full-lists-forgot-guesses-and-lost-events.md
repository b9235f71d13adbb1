# Full lists forgot guesses and lost events

**Found by** a model that held each bound against ruling 27.

**How it showed.** With over 256 guessed states, no witness was asked about the oldest. With over 16,384 events that the state did without, the rest were never sought.

**The cause.** Both lists are saved whole, and were cut short.

**The fix.** Neither is cut. A round asks about all new guesses, and about the older ones in turn (`witnesses/turns.rs`). Beyond 16,384 lost events, each counts as a kibibyte that its witness has listed,
and that witness's state is refused while it is over the rate.

**The tests.** `the_witnesses_are_asked_about_every_guess`, `each_of_many_guesses_is_asked_about_at_once_and_then_in_turn` and `every_event_that_the_state_does_without_is_sought`.

**The cost.** A hostile witness can lengthen a room's list of lost events by about 1 MiB an hour, and a member that of guesses by a few bytes for each event.

**What is left.** What an earlier build has cut from the lists is not put back.
