# The search for stripped content outlives a restart, and its author

[202](202-a-message-without-its-words.md) asked an event's own server for its content, for an hour, from memory. Going
through every way by which a copy comes in, I found six in which it stayed stripped:

| | now |
|---|---|
| we restart | the search is a row on disk, written before the room takes the copy, and lasts a week |
| the author is gone | each time that it fails, one other server is asked, by lot |
| the copy had waited for a key | it goes the way of any pushed copy |
| a plain resident's backfill beside the join had it | it is left to the usual search |
| a Wade resident's feed had it | it is taken, and sought like any other |
| the resident stripped a topic or an ACL in its answer | the state other than members is looked over after the join |

The last is the worst, since the state's digest covers only IDs and so nothing else would ever notice.

Anybody's intact copy will do, because the hash proves it. Only the author's *stripped* one ends the search.

The engine could have noted every stripped copy as it stores it, which no path could forget. But it does not know who gave
the copy, and in a room whose history is not shared each page of backfill would have set off a hundred useless requests. So
history and members' names are not mended. The rows have the bounds of parked events: 500 for a bearer and 10,000 in all.
