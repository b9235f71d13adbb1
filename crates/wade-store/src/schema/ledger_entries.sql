-- The ledger's latest entries on each subject. `is_end` keeps a logout beside a later login, and a deactivation
-- beside a later reactivation. `position` is where this database took the entry in.
CREATE TABLE ledger_entries (
    subject TEXT NOT NULL,
    is_end INTEGER NOT NULL,
    number INTEGER NOT NULL,
    line TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (subject, is_end)
);

CREATE INDEX ledger_entries_by_number ON ledger_entries (number);
CREATE INDEX ledger_entries_by_position ON ledger_entries (position);
