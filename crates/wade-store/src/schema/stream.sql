-- The position of the last batch that was committed.
CREATE TABLE stream (position INTEGER NOT NULL);
INSERT INTO stream VALUES (0);
