-- Each run that learned that the database had been put back to an earlier copy.
CREATE TABLE restores (run INTEGER PRIMARY KEY);
