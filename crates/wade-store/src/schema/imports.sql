-- One row, if this server was imported from another homeserver. `source` identifies the other's
-- database as it then was.
CREATE TABLE imports (source TEXT NOT NULL, is_complete INTEGER NOT NULL);

-- How many rows each step of the import has dealt with, and how many of them it has copied.
CREATE TABLE import_steps (
    step TEXT PRIMARY KEY,
    passed INTEGER NOT NULL,
    copied INTEGER NOT NULL
);

-- What the import has left behind or changed, for the operator to read.
CREATE TABLE import_notes (number INTEGER PRIMARY KEY, reason TEXT NOT NULL, subject TEXT NOT NULL);
