-- A row for each commit since the last flush, with what it put in the buffered tables and into the
-- named tables. There is always one, which has the position of the last batch.
CREATE TABLE recent (position INTEGER PRIMARY KEY, changes BLOB);
INSERT INTO recent VALUES (0, NULL);
