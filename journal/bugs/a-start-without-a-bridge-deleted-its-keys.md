# A start without a bridge deleted its keys

**Found by** a model reading the code.

**How it showed.** After one start without a bridge's registration file, its devices had lost their keys and the room keys that waited for them.

**The cause.** Its sessions were ended by deleting their devices.

**The fix.** Only their tokens, pushers and delayed events go. The devices of a bridge that is gone for good stay until they are deleted.

**The test.** `a_start_without_a_bridges_registration_loses_none_of_its_keys`.
