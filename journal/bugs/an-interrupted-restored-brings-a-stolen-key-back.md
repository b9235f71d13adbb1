# An interrupted `wade restored` brought a stolen key back

**Found by** a model testing the operator's tools.

**How it showed.** After a second run the server signed with the dump's key.

**The cause.** The newer key was recorded before it was put in use, and so looked like one that had been replaced.

**The fix.** The old key is recorded, then replaced, and only then is the new one recorded.

**Test.** The story `an_interrupted_restored_brings_no_stolen_key_back`.
