# An invite that crosses a withdrawn knock stays (open)

**Found by** a model testing the core.

**How it showed.** A knock was accepted just as its user took it back. Their syncs kept the invite, and joining gave 403.

**The cause.** The leave wins in the room. We record the invite over it, and the inviter's server tells nobody of an invite that never won.

**The fix.** None yet.

**The test.** `an_invite_that_crosses_a_withdrawn_knock_is_usable_or_gone` is expected to fail.
