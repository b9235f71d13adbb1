-- A row for each commit since the last filing, with what it put on the shelves and into the
-- drawers. There is always one, which has the position of the last batch.
CREATE TABLE recent (position INTEGER PRIMARY KEY, changes BLOB);
INSERT INTO recent VALUES (0, NULL);
