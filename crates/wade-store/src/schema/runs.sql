-- Each run of the process that committed anything, by the first position that it could give.
CREATE TABLE runs (start INTEGER PRIMARY KEY, run INTEGER NOT NULL);
