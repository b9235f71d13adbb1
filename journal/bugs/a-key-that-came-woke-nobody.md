# A key that came woke nobody

**Found by** a review of a full-size storm's logs, and of the code.

**How it showed.** Seventeen newcomers warned that no notary gives three moderators' keys, though their notary had them and was only late. The log never said whether that flag ended.
An event in the key queue waited for its next attempt, up to ten minutes after its key had come.

**Cause.** The moderators' keys were asked for among thousands, in one query that was not repeated. A search gave a notary 5 s, and then took its silence for a denial.
Those who waited for a key slept for a time that doubled, whoever fetched it meanwhile.

**Fix.** The key ring wakes whoever waits for a first-hand key (`until_one_comes`), and both the key queue and the search for a flagged state's keys wait so.
A resync from a snapshot asks for the moderators' keys before all others. A notary is heard out before the warning, which now says whether it has denied the key or failed to answer.
A silent one is asked again every 30 s at least, and the log says when the keys have come.

**Tests.** `an_event_that_has_waited_for_long_is_tried_as_soon_as_its_key_comes`, `a_notary_that_fails_is_not_said_to_lack_a_key_and_the_flag_ends_when_it_answers`, and `key_ring/tests/arrivals.rs`.

**Cost.** One lock and one look-up for each change of a server's keys. At a join, one small query to each notary, and a request to up to 64 moderators' servers.
