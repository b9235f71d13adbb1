-- The links in emails, each by the hash of its token. A session has one for each time that it was mailed.
CREATE TABLE email_links (
    token BLOB NOT NULL PRIMARY KEY,
    sid TEXT NOT NULL,
    request BLOB NOT NULL,
    attempt INTEGER,
    validation TEXT NOT NULL,
    is_confirmed INTEGER NOT NULL,
    is_unsent INTEGER NOT NULL,
    expires INTEGER NOT NULL
);
CREATE INDEX email_links_by_sid ON email_links (sid);
CREATE INDEX email_links_by_request ON email_links (request);
CREATE INDEX email_links_by_expiry ON email_links (expires);
