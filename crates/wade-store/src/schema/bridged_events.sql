-- The latest lines of the ledger's notes of what bridges have taken, for a process that takes over.
CREATE TABLE bridged_events (line TEXT NOT NULL, position INTEGER PRIMARY KEY);
