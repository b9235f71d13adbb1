//! The EDUs that wait to be sent to other servers.

use ruma::{OwnedServerName, ServerName, UserId};

use crate::{Batch, Result, Store, StreamPosition, value::params};

/// An EDU's place in its destination's queue: the batch that added it, and its number in that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EduKey {
    pub position: StreamPosition,
    pub number: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct NewEdu<'e> {
    pub destination: &'e ServerName,
    /// Unique among the batch's EDUs for this destination.
    pub number: u32,
    pub subject: Option<&'e str>,
    pub sender: &'e UserId,
    pub json: &'e str,
}

impl Store {
    pub fn edu_destinations(&self) -> Result<Vec<OwnedServerName>> {
        self.values("SELECT DISTINCT destination FROM outgoing_edus", params![])
    }

    /// Oldest first, without those that the destination has refused. Whoever sent one of those
    /// comes after all other senders, since there may be thousands more like it.
    pub fn queued_edus(
        &self,
        destination: &ServerName,
        limit: u32,
    ) -> Result<Vec<(EduKey, String)>> {
        let sql = "SELECT position, number, json FROM outgoing_edus
                   WHERE destination = ?1 AND refusals = 0 AND sender NOT IN
                       (SELECT sender FROM outgoing_edus WHERE destination = ?1 AND refusals > 0)
                   ORDER BY position, number LIMIT ?2";
        let mut edus = self.edus(sql, destination, limit)?;
        let sql = "SELECT position, number, json FROM outgoing_edus
                   WHERE destination = ?1 AND refusals = 0 AND sender IN
                       (SELECT sender FROM outgoing_edus WHERE destination = ?1 AND refusals > 0)
                   ORDER BY position, number LIMIT ?2";
        edus.extend(self.edus(sql, destination, limit - edus.len() as u32)?);
        Ok(edus)
    }

    /// Those that the destination has refused, the least often refused first.
    pub fn refused_edus(
        &self,
        destination: &ServerName,
        limit: u32,
    ) -> Result<Vec<(EduKey, String)>> {
        let sql = "SELECT position, number, json FROM outgoing_edus
                   WHERE destination = ?1 AND refusals > 0
                   ORDER BY refusals, position, number LIMIT ?2";
        self.edus(sql, destination, limit)
    }

    fn edus(
        &self,
        sql: &'static str,
        destination: &ServerName,
        limit: u32,
    ) -> Result<Vec<(EduKey, String)>> {
        let edu = |(position, number, json)| (EduKey { position, number }, json);
        Ok(self.rows(sql, params![destination, limit])?.into_iter().map(edu).collect())
    }
}

impl Batch {
    pub fn queue_edu(&mut self, edu: NewEdu<'_>) {
        let NewEdu { destination, number, subject, sender, json } = edu;
        if let Some(subject) = subject {
            let sql = "DELETE FROM outgoing_edus WHERE destination = ?1 AND subject = ?2";
            self.push(sql, params![destination, subject]);
        }
        self.push_at_position(
            "INSERT INTO outgoing_edus (destination, number, subject, sender, cost, json, position)
             VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)",
            params![destination, number, subject, sender, json.len() as u64, json],
        );
    }

    pub fn note_refused_edu(&mut self, destination: &ServerName, key: EduKey) {
        self.push(
            "UPDATE outgoing_edus SET refusals = refusals + 1
             WHERE destination = ?1 AND position = ?2 AND number = ?3",
            params![destination, key.position, key.number],
        );
    }

    pub fn remove_edu(&mut self, destination: &ServerName, key: EduKey) {
        self.push(
            "DELETE FROM outgoing_edus WHERE destination = ?1 AND position = ?2 AND number = ?3",
            params![destination, key.position, key.number],
        );
    }
}
