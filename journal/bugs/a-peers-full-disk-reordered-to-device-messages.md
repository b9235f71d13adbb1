# A peer's full disk reordered to-device messages

**How it showed.** A peer answered 507 for 150 seconds. Five messages of one sender then arrived as 2, 3, 4, 5, 1. A verification between two devices does not survive that.

**Cause.** After two minutes a peer that says it is busy is no longer believed, and the first item is put aside as if it were at fault.

**Fix.** A 507 is believed for as long as it lasts, for EDUs and for events. A 429 may be about one item, so it still is not.

**Test.** `nothing_loses_its_place_because_a_peers_disk_stays_full`.

**Cost.** A peer that answers 507 to one item for ever gets nothing that is behind it.
