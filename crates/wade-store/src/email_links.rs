//! The links in emails. Times are in milliseconds since 1970, and no expired link is ever read.

use crate::{Batch, Result, Store, Value, devices::TokenHash, value::params};

#[derive(Clone)]
pub struct EmailLink {
    pub token: TokenHash,
    pub sid: String,
    /// What a repeat of the client's request has in common with it.
    pub request: TokenHash,
    /// The client's `send_attempt`.
    pub attempt: Option<u64>,
    /// What the link is for, as JSON.
    pub validation: String,
    pub is_confirmed: bool,
    /// Whether its email has yet to be handed to the SMTP server.
    pub is_unsent: bool,
    pub expires: u64,
}

impl Store {
    pub fn email_links_of(&self, sid: &str, now: u64) -> Result<Vec<EmailLink>> {
        let sql = "SELECT * FROM email_links WHERE sid = ?1 AND expires > ?2";
        self.email_links(sql, params![sid, now])
    }

    pub fn last_email_link_for(&self, request: TokenHash, now: u64) -> Result<Option<EmailLink>> {
        let sql = "SELECT * FROM email_links WHERE request = ?1 AND expires > ?2
                   AND attempt IS NOT NULL ORDER BY attempt DESC LIMIT 1";
        Ok(self.email_links(sql, params![request, now])?.pop())
    }

    pub fn unsent_email_links(&self, now: u64) -> Result<Vec<EmailLink>> {
        self.email_links(
            "SELECT * FROM email_links WHERE is_unsent = 1 AND expires > ?1",
            params![now],
        )
    }

    fn email_links(&self, sql: &'static str, params: Vec<Value>) -> Result<Vec<EmailLink>> {
        let link =
            |(token, sid, request, attempt, validation, is_confirmed, is_unsent, expires)| {
                EmailLink {
                    token,
                    sid,
                    request,
                    attempt,
                    validation,
                    is_confirmed,
                    is_unsent,
                    expires,
                }
            };
        Ok(self.rows(sql, params)?.into_iter().map(link).collect())
    }
}

impl Batch {
    /// Also removes those that have expired by `now`.
    pub fn add_email_link(&mut self, link: EmailLink, now: u64) {
        let EmailLink {
            token,
            sid,
            request,
            attempt,
            validation,
            is_confirmed,
            is_unsent,
            expires,
        } = link;
        self.push("DELETE FROM email_links WHERE expires <= ?1", params![now]);
        self.push(
            "INSERT INTO email_links VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)",
            params![token, sid, request, attempt, validation, is_confirmed, is_unsent, expires],
        );
    }

    pub fn note_email_link_as_sent(&mut self, token: TokenHash) {
        self.push("UPDATE email_links SET is_unsent = 0 WHERE token = ?1", params![token]);
    }

    pub fn confirm_email_links(&mut self, sid: &str) {
        self.push(
            "UPDATE email_links SET is_confirmed = 1, is_unsent = 0 WHERE sid = ?1",
            params![sid],
        );
    }

    pub fn remove_email_links(&mut self, sid: &str) {
        self.push("DELETE FROM email_links WHERE sid = ?1", params![sid]);
    }
}
