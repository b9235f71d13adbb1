# A message without its words

With the relay in use, `chaos-short` broke `saved` on seed 21: one server of 19 lacked one event. Its clients had
been shown that event, so the server held it, but stripped. It had come back from a power cut behind a firewall,
and could reach only peers that were cut off too.

Two kindnesses can add up to that. A server that holds a message but has not placed it cannot tell who may see
it, and served it redacted. And a server that has asked three times takes a stripped copy, since the event may really have
been redacted and its descendants are waiting. Both are old. But on a direct mesh the origin's own push always came
in the end, and replaced the copy. With a relay nobody pushes, and comparing heads does not notice.

- **Take a stripped copy only once its redaction is known.** The redaction usually descends from it, so neither would be placed.
- **Count only answers, and not failures, towards the three.** It helps until the one peer in reach is a Synapse with
  partial state, which strips everything of other servers'.
- **Stop making such copies, and mend those that we take.** Built. A message with no place is not served at all. And
  whoever takes a stripped copy from a third server asks the event's own server for it, for about an hour.

The mending was kept in memory, and asked nobody else, until [250](250-the-search-for-stripped-content.md).
