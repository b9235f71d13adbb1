//! Admins' orders to redact a user's messages, and how the latest ended. Both are JSON.

use crate::{Batch, Result, Store, value::params};

impl Store {
    /// Each with its ID, the oldest first.
    pub fn unfinished_redaction_jobs(&self) -> Result<Vec<(String, String)>> {
        let sql = "SELECT job_id, job FROM redaction_jobs WHERE outcome IS NULL ORDER BY position";
        self.rows(sql, params![])
    }

    /// `Some(None)` while the job is unfinished.
    pub fn outcome_of_redaction_job(&self, id: &str) -> Result<Option<Option<String>>> {
        self.value("SELECT outcome FROM redaction_jobs WHERE job_id = ?1", params![id])
    }
}

impl Batch {
    pub fn add_redaction_job(&mut self, id: &str, job: &str) {
        self.push_at_position(
            "INSERT INTO redaction_jobs VALUES (?1, ?2, NULL, ?3)",
            params![id, job],
        );
    }

    /// Of the finished jobs, only the last `kept` are remembered.
    pub fn finish_redaction_job(&mut self, id: &str, outcome: &str, kept: u32) {
        self.push_at_position(
            "UPDATE redaction_jobs SET job = '', outcome = ?2, position = ?3 WHERE job_id = ?1",
            params![id, outcome],
        );
        self.push(
            "DELETE FROM redaction_jobs WHERE outcome IS NOT NULL AND position <= (
                SELECT position FROM redaction_jobs WHERE outcome IS NOT NULL
                ORDER BY position DESC LIMIT 1 OFFSET ?1)",
            params![kept],
        );
    }
}
