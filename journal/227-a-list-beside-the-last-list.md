# A list beside the last list

After a resync among plain peers, each of 65 to 96 edges costs a list of the whole state. Reading the lists was 4% of a
joiner's profile then. Comparing each with the state that we had was 48%, since that reads every node, and they do not fit
in the cache.

The fetcher now keeps the last list and the state made from it, for as long as there are edges, and restates the next as a
difference. That is sound only if the state has all of the list, which its count of entries shows. The comparison fell to
2% of the profile. The edges took no less time in the lab, where the stand-ins set the pace ([228](228-the-upsets-again.md)).
