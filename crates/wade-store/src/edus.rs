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

    /// Each sender's oldest first, without those that the destination has refused. Whoever sent one
    /// of those comes after all other senders, since there may be thousands more like it. Among
    /// such senders, those with fewer come first.
    pub fn queued_edus(
        &self,
        destination: &ServerName,
        limit: u32,
    ) -> Result<Vec<(EduKey, String)>> {
        let mut edus = self.edus_in_turns(destination, limit)?;
        let sql = "SELECT position, number, json FROM outgoing_edus JOIN
                       (SELECT sender AS refuser, COUNT(*) AS refused FROM outgoing_edus
                        WHERE destination = ?1 AND refusals > 0 GROUP BY sender) AS refusers
                   ON sender = refuser WHERE destination = ?1 AND refusals = 0
                   ORDER BY refused, position, number LIMIT ?2";
        edus.extend(self.edus(sql, destination, limit - edus.len() as u32)?);
        Ok(edus)
    }

    /// Senders take turns, so that none waits for another's backlog.
    fn edus_in_turns(&self, destination: &ServerName, limit: u32) -> Result<Vec<(EduKey, String)>> {
        let sql = "SELECT sender, COUNT(*) FROM outgoing_edus WHERE destination = ?1
                   GROUP BY sender HAVING MAX(refusals) = 0 ORDER BY MIN(position), sender LIMIT ?2";
        let mut senders: Vec<(String, u32)> = self.rows(sql, params![destination, limit])?;
        // Those with few go first, and leave the rest of their shares to the others.
        senders.sort_by_key(|(_, count)| *count);
        let mut edus = Vec::new();
        for (done, (sender, _)) in senders.iter().enumerate() {
            let share = (limit - edus.len() as u32).div_ceil((senders.len() - done) as u32);
            let sql = "SELECT position, number, json FROM outgoing_edus
                       WHERE destination = ?1 AND sender = ?2 AND refusals = 0
                       ORDER BY position, number LIMIT ?3";
            let own: Vec<(StreamPosition, u32, String)> =
                self.rows(sql, params![destination, &**sender, share])?;
            edus.extend(own.into_iter().enumerate());
        }
        edus.sort_by_key(|&(turn, (position, number, _))| (turn, position, number));
        let edu = |(_, (position, number, json))| (EduKey { position, number }, json);
        Ok(edus.into_iter().map(edu).collect())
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

    /// The oldest refused ones that have the same sender as the one at `key`, and came before it.
    pub fn refused_edus_before(
        &self,
        destination: &ServerName,
        key: EduKey,
        limit: u32,
    ) -> Result<Vec<(EduKey, String)>> {
        let sql = "SELECT position, number, json FROM outgoing_edus
                   WHERE destination = ?1 AND refusals > 0 AND (position, number) < (?2, ?3)
                   AND sender = (SELECT sender FROM outgoing_edus
                                 WHERE destination = ?1 AND position = ?2 AND number = ?3)
                   ORDER BY position, number LIMIT ?4";
        let edu = |(position, number, json)| (EduKey { position, number }, json);
        let rows = self.rows(sql, params![destination, key.position, key.number, limit])?;
        Ok(rows.into_iter().map(edu).collect())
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
