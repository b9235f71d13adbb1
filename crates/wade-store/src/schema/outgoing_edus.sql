-- EDUs that their destination has not acknowledged yet, in the order of `position` and `number`.
-- A later EDU with the same `subject` replaces an earlier one. Each counts `cost` bytes against
-- the quota of `sender`, the local user on whose behalf it is sent.
CREATE TABLE outgoing_edus (
    destination TEXT NOT NULL,
    number INTEGER NOT NULL,
    subject TEXT,
    sender TEXT NOT NULL,
    cost INTEGER NOT NULL,
    json TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (destination, position, number)
);

CREATE INDEX outgoing_edus_by_subject ON outgoing_edus (destination, subject);
CREATE INDEX outgoing_edus_by_sender ON outgoing_edus (sender, position, cost);
