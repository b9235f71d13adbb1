# A server had no notary unless it was told

**Found by** a review.

**How it showed.** A server that was upgraded, imported or set up without `wade init` had no notary. So it dropped the last events of dead servers, and the changes of state of denied ones.

**The cause.** The setting was empty by default, and only `wade init` wrote one. An import did not read `trusted_key_servers`.

**The fix.** The default is `matrix.org`, and only a written `[]` turns it off. An import keeps Synapse's list, even an empty one, in a file that goes wherever the signing key goes, and that list replaces the default. `wade init` now writes the setting as a comment, or it would have overruled every import. Before the default changed, every program of the project that starts a server was made to name its notaries.

**The test.** `the_default_notary_is_turned_off_only_by_an_empty_list`, `synapses_notaries_replace_the_default_and_not_what_is_written` and `the_notaries_are_those_that_synapse_would_ask`. They read settings and start no server. `whatever_writes_a_servers_settings_names_its_notaries` guards the other tests.

**The cost.** A server whose settings name no notary now calls `matrix.org` when a key's owner does not answer, and trusts it. The changelog says so.
