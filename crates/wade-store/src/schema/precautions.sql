-- What is to be done, or is in force, because a loss of which no ledger tells may have undone something.
CREATE TABLE precautions (name TEXT NOT NULL PRIMARY KEY);
