//! Copying rooms, one at a time (journal/importing-synapse.md).
//!
//! [`events`] stores each event after its auth events, [`states`] turns Synapse's state groups into
//! our states, and [`timeline`] puts the events in order. Then the current state is resolved from
//! Synapse's heads and compared with Synapse's own, and what was [`undelivered`] is queued.

mod events;
mod hidden;
pub(crate) mod redactions;
mod states;
mod timeline;
mod undelivered;

use std::sync::Arc;

use ruma::{OwnedEventId, OwnedRoomId, RoomId};
use wade_graph::{Identity, RoomVersion, State};
use wade_rooms::{Difference, RoomCopy};
use wade_store::{Batch, imports::StepCount};

use self::{events::Events, undelivered::Undelivered};
use crate::{
    Error, Result,
    progress::Progress,
    source::Source,
    steps::{Steps, leave},
};

const ROOMS: &str = "rooms";
const EVENTS: &str = "events";
/// Counts the rooms whose state was compared with Synapse's, and as copied those where it is the same.
pub(crate) const COMPARED: &str = "compared states";

/// A room without a timeline is one that our users have only been invited to or knocked on.
const ALL_ROOMS: &str = "SELECT room_id, room_version,
        EXISTS (SELECT 1 FROM partial_state_rooms p WHERE p.room_id = r.room_id)
    FROM rooms r
    WHERE EXISTS (SELECT 1 FROM events e WHERE e.room_id = r.room_id AND NOT e.outlier)
    ORDER BY room_id";

/// What becomes of an import that meets a room which it cannot copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UnfitRooms {
    Refuse,
    LeaveBehind,
}

impl UnfitRooms {
    fn permit(self, id: &str, reason: &str) -> Result<()> {
        match self {
            Self::LeaveBehind => Ok(()),
            Self::Refuse => Err(Error::Refused(format!(
                "rooms such as {id:?} cannot be imported ({reason}), and a dry run lists them all; to \
                 give them up with their history, add `--leave-rooms-behind`"
            ))),
        }
    }
}

/// Finds the usual reasons for a refusal before anything is written.
pub(crate) fn check_all(source: &Source, unfit: UnfitRooms) -> Result<()> {
    let rooms: Vec<(String, Option<String>, bool)> = source.all(ALL_ROOMS, &[])?;
    for (id, version, is_partial) in rooms {
        if let Err(Error::Unfit { reason, .. }) = check(&id, version.as_deref(), is_partial) {
            unfit.permit(&id, reason)?;
        }
    }
    Ok(())
}

pub(crate) fn copy(steps: Steps<'_>, identity: &Arc<Identity>, unfit: UnfitRooms) -> Result<()> {
    let Steps { source, store, .. } = steps;
    RoomCopy::erase_unfinished(store)?;
    let total = source.number("SELECT COUNT(*) FROM events")?.try_into().ok();
    let mut progress = Progress::new(EVENTS, store.import_step(EVENTS)?.passed, total);
    let rooms: Vec<(String, Option<String>, bool)> = source.all(ALL_ROOMS, &[])?;
    for (id, version, is_partial) in rooms.iter().skip(store.import_step(ROOMS)?.passed as usize) {
        let outcome = check(id, version.as_deref(), *is_partial).and_then(|(id, version)| {
            let room = RoomCopy::begin(store, identity.clone(), &id, version)?;
            copy_room(steps, &id, Events::new(source, room, &id, version), &mut progress)
        });
        let Err(Error::Unfit { reason, detail }) = outcome else {
            outcome?;
            continue;
        };
        unfit.permit(id, reason)?;
        RoomCopy::erase_unfinished(store)?;
        let name = "SELECT name FROM room_stats_state WHERE room_id = $1 AND name IS NOT NULL";
        let name = source.first(name, &[id.as_str().into()])?;
        let subject = name.map_or(id.clone(), |(name,): (String,)| format!("{id} \"{name}\""));
        let mut batch = Batch::default();
        leave(&mut batch, ROOMS, reason, &subject, &detail);
        batch.advance_import_step(ROOMS, StepCount { passed: 1, copied: 0 });
        store.commit_blocking(batch)?;
    }
    Ok(())
}

fn check(id: &str, version: Option<&str>, is_partial: bool) -> Result<(OwnedRoomId, RoomVersion)> {
    let name = version.unwrap_or("1");
    let unsupported = |_| Error::unfit("Wade lacks their version", format_args!("version {name}"));
    let version = name.parse().map_err(unsupported)?;
    if is_partial {
        return Err(Error::unfit("Synapse had not finished joining them", ""));
    }
    Ok((id.try_into().map_err(Error::malformed)?, version))
}

fn copy_room(
    steps: Steps<'_>,
    id: &RoomId,
    mut events: Events<'_>,
    progress: &mut Progress<'_>,
) -> Result<()> {
    let mut undelivered = Undelivered::read(steps, id)?;
    let passed = timeline::copy(&mut events, &mut undelivered, progress)?;
    redactions::keep_in_force(&mut events)?;
    hidden::erase(&mut events, steps.config)?;

    let heads = "SELECT event_id FROM event_forward_extremities WHERE room_id = $1";
    let heads: Vec<(OwnedEventId,)> = steps.source.all(heads, &[id.into()])?;
    let state = events.room.set_heads(&Vec::from_iter(heads.into_iter().map(|(head,)| head)))?;
    let (mut room, copied) = events.finish();
    room.batch().advance_import_step(EVENTS, StepCount { passed, copied });
    room.batch().advance_import_step(ROOMS, StepCount { passed: 1, copied: 1 });

    let servers = room.servers_in(state)?;
    compare(steps, id, &mut room, state, servers.contains(&steps.config.server_name))?;
    let (queued, owed) = undelivered.finish(servers);
    let count = queued.len() as u64;
    room.batch()
        .advance_import_step("undelivered events", StepCount { passed: count, copied: count });
    Ok(room.finish(&queued, &owed)?)
}

/// Synapse keeps no current state for a room that all our users have left.
fn compare(
    steps: Steps<'_>,
    id: &RoomId,
    room: &mut RoomCopy,
    state: State,
    has_our_users: bool,
) -> Result<()> {
    let sql = "SELECT type, state_key, event_id FROM current_state_events WHERE room_id = $1";
    let mut listed = Default::default();
    steps.source.each(sql, &[id.into()], |row| states::list(&mut listed, row))?;
    if listed.is_empty() && !has_our_users {
        return Ok(());
    }
    let differences = room.differences(state, listed)?;
    for Difference { held, listed, .. } in &differences {
        let [ours, theirs] =
            [held, listed].map(|it| it.map_or("nothing".into(), |it| it.event_id().to_string()));
        let subject = format!("{id}: Wade has {ours} where Synapse has {theirs}");
        room.batch().add_import_note("STATE THAT DIFFERS", &subject);
    }
    let copied = differences.is_empty().into();
    room.batch().advance_import_step(COMPARED, StepCount { passed: 1, copied });
    Ok(())
}
