# A third-party invite stayed aside though the state allowed it

**How it showed.** The comparison with Synapse failed on three random rooms, each of which ended in a third-party invite.

**Cause.** Such an invite needs no signature, so it has no author, and is set aside if the state does not allow it. In two rooms that was right, and
the test's model still believed the claimed sender. In the third (seed 788) the final state allowed the invite. But a tip counted again only if
it followed a head directly, and this one's parents were all rejected.

**Fix.** An unsigned invite in the name of a server in the room counts as soon as the state allows it, as it would if it came then.
The model lets one stay aside only while the state forbids it.

**Test.** `verdicts_and_states_are_those_of_synapse`, seed 788.
