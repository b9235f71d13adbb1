-- Admins' orders to redact a user's messages. One without an outcome is still being carried out.
CREATE TABLE redaction_jobs (
    job_id TEXT NOT NULL PRIMARY KEY,
    job TEXT NOT NULL,
    outcome TEXT,
    position INTEGER NOT NULL
);
