//! Where the disk has gone. It reads from every room, so the page asks for it seldom.

use std::{cmp::Reverse, io, path::Path, sync::Arc};

use ruma::OwnedRoomId;
use serde::Serialize;
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::Room;
use wade_store::Store;

use super::{Monitor, rooms};
use crate::admin::Admin;

const LISTED: usize = 10;

#[derive(Serialize)]
pub(crate) struct Disk {
    /// On the file system of the data folder.
    free_bytes: u64,
    /// Like each room's, this is an estimate.
    all_rooms_bytes: u64,
    /// Uploads, other servers' files and thumbnails. They may be on another file system.
    media_bytes: u64,
    largest_rooms: Vec<RoomOnDisk>,
}

#[derive(Serialize)]
struct RoomOnDisk {
    room_id: OwnedRoomId,
    name: Option<String>,
    events: u64,
    bytes: u64,
}

pub(crate) async fn disk(monitor: Arc<Monitor>, _: Admin, _: Incoming) -> Result<Json<Disk>> {
    let all = monitor.rooms.all();
    let measure = move |_: &_| all.iter().map(measure).collect::<wade_rooms::Result<Vec<_>>>();
    let mut rooms = monitor.store.read(measure).await?;
    rooms.sort_by_key(|room| Reverse(room.bytes));
    Ok(Json(Disk {
        free_bytes: free_bytes(&monitor.data_dir).map_err(MatrixError::internal)?,
        all_rooms_bytes: rooms.iter().map(|room| room.bytes).sum(),
        media_bytes: monitor.store.read(Store::media_usage).await?.bytes,
        largest_rooms: rooms.into_iter().take(LISTED).collect(),
    }))
}

fn measure(room: &Room) -> wade_rooms::Result<RoomOnDisk> {
    let view = room.view();
    let (size, name) = (view.store().room_size(view.number())?, rooms::name(&view)?);
    Ok(RoomOnDisk { room_id: room.id().to_owned(), name, events: size.events, bytes: size.bytes })
}

/// What a user other than root may still write on the file system that `path` is on.
pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail * disk.f_frsize)
}
