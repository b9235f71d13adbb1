-- Our users' email addresses, in lower case. `added` is in milliseconds since 1970.
CREATE TABLE emails (address TEXT PRIMARY KEY, user_id TEXT NOT NULL, added INTEGER NOT NULL);

CREATE INDEX emails_by_user ON emails (user_id);
