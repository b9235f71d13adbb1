# A redacted invite leaves a newcomer's state interim (open)

**Found by** a model testing federation. The state was full and right, and stayed flagged until a restart.

**The cause.** Not confirmed. `Rooms::attend` may drop the mark for stripped state of a room that is not yet established.

**No fix was tried.**

**Test.** The story `a-redacted-invite-does-not-leave-a-newcomers-state-interim`, which is expected to fail.
