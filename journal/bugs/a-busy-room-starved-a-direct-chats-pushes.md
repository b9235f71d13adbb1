# A busy room starved a direct chat's pushes

**Found by** a tester.

**How it showed.** A gateway failed one call in ten. Beside a room of 20 messages a second, a mention in a room with a later ID was not pushed in 150 s.

**The cause.** An attempt went in the order of the rooms' IDs and ended at the first failure. The pause doubled though the gateway had taken some.

**The fix.** The rooms with the fewest pending go first, and the pause begins anew after an attempt in which any was taken.

**Test.** `a_quiet_rooms_message_is_pushed_before_a_busy_rooms_many`.

**Cost.** A notification that fails while others are taken has its five attempts sooner.
