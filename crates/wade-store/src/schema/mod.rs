//! The versioned schema. A database's version is the number of scripts that it has run.

use std::sync::LazyLock;

use crate::{Database, Error, Result, Sqlite, value::Row};

/// Only ever added to: a released script has already run on somebody's disk. The end-to-end tests in
/// `operating/upgrading.rs` open the databases of earlier builds.
pub(crate) const SCRIPTS: &[&str] = &[
    // One script a line, in the order in which they run.
    include_str!("stream.sql"),
    include_str!("accounts.sql"),
    include_str!("rooms.sql"),
    include_str!("federation.sql"),
    include_str!("aliases.sql"),
    include_str!("runs.sql"),
    include_str!("joins.sql"),
    include_str!("speakers.sql"),
    include_str!("stripped.sql"),
    include_str!("account_data.sql"),
    include_str!("published_rooms.sql"),
    include_str!("encryption.sql"),
    include_str!("long_transactions.sql"),
    include_str!("outgoing_edus.sql"),
    include_str!("device_lists.sql"),
    include_str!("to_device.sql"),
    include_str!("sessions.sql"),
    include_str!("receipts.sql"),
    include_str!("pushers.sql"),
    include_str!("media.sql"),
    include_str!("log_index.sql"),
    include_str!("reports.sql"),
    include_str!("admin_tokens.sql"),
    include_str!("checked_rooms.sql"),
    include_str!("moderation.sql"),
    include_str!("retention.sql"),
    include_str!("external_ids.sql"),
    include_str!("appservices.sql"),
    include_str!("notice_rooms.sql"),
    include_str!("outside_exits.sql"),
    include_str!("imports.sql"),
    include_str!("accounts_by_lowercase.sql"),
    include_str!("moved_rows.sql"),
    include_str!("late_rows.sql"),
    include_str!("put_aside.sql"),
    include_str!("to_device_bodies.sql"),
    include_str!("retired_tokens.sql"),
    include_str!("purged_departures.sql"),
    include_str!("claimed_keys.sql"),
    include_str!("edu_senders.sql"),
    include_str!("early_invites.sql"),
    include_str!("former_aliases.sql"),
    include_str!("to_device_strangers.sql"),
    include_str!("unrecorded_readers.sql"),
    include_str!("handshakes.sql"),
    include_str!("alias_spans.sql"),
    include_str!("token_families.sql"),
    include_str!("knocks.sql"),
    include_str!("ranked_moves.sql"),
    include_str!("restores.sql"),
    include_str!("mentions.sql"),
    include_str!("followed_upgrades.sql"),
    include_str!("to_device_stranger_times.sql"),
    include_str!("spool.sql"),
    include_str!("account_standing.sql"),
    include_str!("delayed_events.sql"),
    include_str!("emails.sql"),
    include_str!("delayed_stickiness.sql"),
    include_str!("profile_fields.sql"),
    include_str!("held_invites.sql"),
    include_str!("content_changes.sql"),
    include_str!("logins.sql"),
    include_str!("delayed_devices.sql"),
    include_str!("sent_joins.sql"),
    include_str!("counted_times.sql"),
    include_str!("refused_items.sql"),
    include_str!("appservice_sessions.sql"),
    include_str!("unannounced_profiles.sql"),
    include_str!("push_history.sql"),
    include_str!("mailboxes.sql"),
    include_str!("new_users.sql"),
    include_str!("seen_users.sql"),
    include_str!("transaction_scopes.sql"),
    include_str!("spooled_hashes.sql"),
    include_str!("carried_settings.sql"),
    include_str!("presence.sql"),
    include_str!("ledger_entries.sql"),
    include_str!("imported_locks.sql"),
    include_str!("owed_settings.sql"),
    include_str!("owed_receipts.sql"),
    include_str!("unconfirmed_removals.sql"),
    include_str!("older_tokens.sql"),
    include_str!("redaction_jobs.sql"),
    include_str!("email_links.sql"),
    include_str!("unfinished_upgrades.sql"),
    include_str!("appservice_absences.sql"),
    include_str!("closed_rooms.sql"),
    include_str!("precautions.sql"),
    include_str!("owed_redactions.sql"),
    include_str!("lost_slots.sql"),
    include_str!("synchronized_dates.sql"),
    include_str!("pushed_backlogs.sql"),
    include_str!("owed_presence.sql"),
    include_str!("sliding_connections.sql"),
    include_str!("uncovered_invites.sql"),
    include_str!("block_kinds.sql"),
    include_str!("moves_by_position.sql"),
    include_str!("postponed_to_device.sql"),
    include_str!("reported_edits.sql"),
    include_str!("pending_restore.sql"),
    include_str!("bridged_events.sql"),
];

/// Builds with fewer scripts changed them in place, and packed their records in other ways.
const EARLIEST: u64 = 23;

/// Names every column that the scripts make. It fails on a database that ran one in another form.
static EVERY_COLUMN: LazyLock<Result<String>> = LazyLock::new(|| {
    let model = Sqlite::in_memory()?;
    model.transaction(&mut |it| SCRIPTS.iter().try_for_each(|script| it.define(script)))?;
    model.select_every_column()
});

pub(crate) fn migrate(database: &impl Database) -> Result<()> {
    database.transaction(&mut |transaction| {
        transaction.define("CREATE TABLE IF NOT EXISTS migrations (version INTEGER PRIMARY KEY)")
    })?;
    let mut versions = database.query("SELECT COUNT(*) FROM migrations", &[])?;
    let (found,): (u64,) = Row::read(versions.pop().unwrap_or_default())?;
    let known = SCRIPTS.len() as u64;
    if found > known {
        return Err(Error::TooNew { found, known });
    } else if (1..EARLIEST).contains(&found) {
        return Err(Error::TooOld(format!(
            "its schema has version {found}, not {EARLIEST} or more"
        )));
    }
    if (1..known).contains(&found) {
        tracing::warn!(
            "converting the database from schema {found} to {known}, which older builds cannot open"
        );
    }
    database.transaction(&mut |transaction| {
        (1..=known).zip(SCRIPTS).skip(found as usize).try_for_each(|(version, script)| {
            transaction.define(script)?;
            transaction.execute("INSERT INTO migrations VALUES (?1)", &[version.into()])
        })?;
        if found == 0 {
            return Ok(());
        }
        transaction.wait()?;
        match transaction.define(EVERY_COLUMN.as_ref().map_err(Error::clone)?) {
            Err(Error::Failed(lack)) => Err(Error::TooOld(lack)),
            outcome => outcome,
        }
    })
}
