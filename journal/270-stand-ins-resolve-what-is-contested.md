# Stand-ins resolve what is contested

The first dense form of `chaos` ([271](271-chaos.md)) ended with 15 servers in the wrong state, all of them newcomers.
A founder's clock was four minutes slow when one of its users changed their name. Resolution orders such events by
time, so at the next merge the old name came back, on every founder and in the oracle. But stand-ins took the newest
version of everything ([050](050-a-wide-room-without-resolving-state.md)), and some of them have moderators. So each
newcomer was shown a signed event that replaces the one in its state, by a witness, and took it.

That is the limit in [082](082-a-witness-can-add-but-not-remove.md): two states do not say whether the resident is stale
or the witness has missed a reset. The stand-ins were meant to be honest, and were lying by accident.

- **Let resolution decide where descent and dates disagree.** The run would pass, but a resident could then hide a
  backdated change that nothing had merged. It only moves the limit, and for the lab's sake.
- **Have stand-ins refuse to tell a state that they are unsure of.** One wrong clock would then end every join through them.
- **Resolve.** Chosen. A piece of state is *contested* once a change has not seen the last one, or is not dated after it.
  Only merges that disagree about such a piece go to ruma, so a run without any pays nothing.

My first version resolved each such merge whole, under the stand-ins' lock. That passed with 70 servers. With 300 their
events went from 0.3 s late at worst to 14 s when the fork healed, and took the run down. Now each piece is resolved alone
with what authorizes it, and the outcome is remembered. That is exact only because nobody in the lab's rooms contests power.

Two more runs then ended the same way, and I suspected that short cut. But all three, and no other, had stand-ins refusing some
108 events. The admin who leaves for the forgery had been drawn for a change of name, which is a join. So the forgeries were valid,
to all but the stand-ins. Admins now keep their names. Whether the slow clock alone would have spoiled the first run, I do not know.

A test compares the state that is served before each event with resolution on whole states. The server's limit stands.
