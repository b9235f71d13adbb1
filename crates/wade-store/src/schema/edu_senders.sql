-- Senders take turns in a destination's queue. They no longer have a quota, and `cost` is not read.
DROP INDEX outgoing_edus_by_sender;
CREATE INDEX outgoing_edus_by_turn ON outgoing_edus (destination, sender, refusals, position, number);
