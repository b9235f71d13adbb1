-- The times for which an application service's registration was left out. It is not sent the events
-- after `start` and up to `finish`, which is null while it is still absent. `time` is the date of `start`.
CREATE TABLE appservice_absences (
    appservice TEXT NOT NULL,
    time INTEGER NOT NULL,
    start INTEGER NOT NULL,
    finish INTEGER,
    PRIMARY KEY (appservice, start)
);
