# A new moderator undid older changes

**How it showed.** In a review. Our user turned on encryption, and a member was then made a moderator. That one kicked her on a parent that did not exist, with the depth and time of her change, and refused us the state there.
The room was no longer encrypted. No kick on real parents could do that, since it would have to follow the promotion, and so the change.

**The cause.** Our [guess at the state before such a kick](a-kicked-users-later-topic-outlasted-the-kick.md) left out its target's changes by depth and time alone, which the kick's sender chooses.

**The fix.** A change is left out only if the state before it allows the kick.

**The test.** `a_backdated_kick_undoes_nothing_from_before_its_sender_had_the_power`.

**The cost.** A change that truly crossed both the promotion and the kick now outlasts the kick.
