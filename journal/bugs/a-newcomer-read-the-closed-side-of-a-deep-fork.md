# A newcomer read the closed side of a deep fork

**Found by** a model testing long partitions.

**How it showed.** A newcomer on an invitee's server read 600 messages that were only for the invited.

**Cause.** Beyond 2,000 generations from a change of visibility we relied on the giver to withhold content, which it rightly does not from an invitee's server.

**Fix.** We rely on that only if none of our users was ever joined or invited, and the page's messages came whole. A stay no longer ends 2,000 generations after its leave. Such pages cost a request for a state.

**Test.** A story of three real servers, with 2,100 members and a fork of 2,600 messages.
