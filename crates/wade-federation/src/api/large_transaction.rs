//! `PUT /send` with a body that is too large to hold in memory.
//!
//! An older Synapse repeats a refused transaction unchanged, and sends nothing else meanwhile. So the body
//! goes into a file, its signature is checked from there, and its lists are taken a part at a time.

mod pieces;

use std::{
    fs::File,
    io::{self, Seek},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use axum::response::Response;
use http::StatusCode;
use ruma::{ServerName, api::error::ErrorCode};
use serde::de::Error as _;
use serde_json::value::RawValue;
use tokio::{io::AsyncWriteExt, sync::Semaphore, task, time};
use tokio_util::sync::CancellationToken;
use wade_graph::escaping::Rewriter;
use wade_http::{Connection, Incoming, Json, MatrixError, Reply, Result, UnreadBody};
use wade_limits::{Address, Lease, Leases, Payer, sizes, strangers};
use wade_resync::{
    cross_check::digests::Receipt,
    large_answer::{LargeAnswers, Scanner},
};
use wade_tasks::joined;

use self::pieces::Item;
use super::{Api, peer::Peer, send};

const TIME_TO_ARRIVE: Duration = Duration::from_mins(5);
/// A longer item is a part by itself.
const BYTES_IN_A_PART: u64 = 4 << 20;

/// Clones share their limits.
#[derive(Clone)]
pub(crate) struct LargeTransactions {
    files: LargeAnswers,
    space: Leases<Address>,
    /// One file is read through at a time, so that strangers cannot take more than one core.
    reading: Arc<Semaphore>,
}

/// Where an item is in the file.
type Place = Range<u64>;

pub(crate) async fn send(
    api: Arc<Api>,
    connection: Connection,
    head: Incoming,
    body: UnreadBody,
) -> Result<Response> {
    let (large, address) = (&api.large_transactions, head.address());
    let (claim, revoked) = (Peer::claimed_by(&head, &api)?, CancellationToken::new());
    let arrival = revoked.run_until_cancelled(async {
        let spare = api.rooms.disk_shares().spare();
        let (file, lease) = large.write(body, address, spare, &revoked).await?;
        let is_signed_by = |key| {
            let (claim, head, us) = (claim.clone(), head.clone(), api.identity.server_name.clone());
            large.read_through(&file, move |body| {
                claim.holds_for_canonical(head.http(), body, &us, key).map_err(of_disk)
            })
        };
        let peer = Peer::proven(&claim, address, &api, is_signed_by).await;
        Ok::<_, MatrixError>((file, lease, peer))
    });
    let (file, _lease, peer) = arrival.await.ok_or_else(|| large.space.exceeded())??;
    let origin = match peer {
        Ok(Peer(origin)) if !api.rooms.is_stranger(&origin) => origin,
        Err(error) if error.status().is_server_error() => return Err(error),
        _ => {
            return Err(MatrixError::too_large(format!(
                "A body of over {} bytes must be canonical JSON, signed by a server that shares a room",
                sizes::TRANSACTION
            )));
        }
    };
    let scan = |file: &File| {
        let ([pdus, places], mut edus) =
            (lists_in(file).map_err(MatrixError::bad_json)?, Vec::new());
        for place in places {
            edus.extend(pieces::of_edu(file, place).map_err(of_disk)?);
        }
        Ok([pdus.into_iter().map(Item::whole).collect(), edus])
    };
    let [pdus, edus] = large.read_through(&file, scan).await?;

    let (payer, file) = (Payer::Member(origin.clone()), &file);
    let load = |part: Vec<Item>| {
        let claim = connection.admit(&payer, part.iter().map(Item::length).sum::<u64>() as usize);
        let file = file.clone();
        async move {
            let read = move || part.iter().map(|item| read_item(&file, item)).collect();
            let (claim, items): (_, Result<Vec<_>>) =
                (claim?, joined(task::spawn_blocking(read)).await);
            Ok::<_, MatrixError>((claim, items?))
        }
    };
    let (mut report, mut refusal) = (Vec::new(), None);
    for part in in_parts(pdus, &origin) {
        let (_claim, pdus) = load(part).await?;
        match send::take_events(&api.inbox, pdus, &origin, address).await {
            Ok(more) => report.extend(more),
            Err(error) => refusal = Some(error),
        }
    }
    for part in in_parts(edus, &origin) {
        let (_claim, edus) = load(part).await?;
        send::take_edus(&api.inbox, &api.edu_handlers, edus, &origin).await?;
    }
    refusal.map_or(Ok(()), Err)?;
    let pdus = report.into_iter().map(send::render).collect();
    Json(Receipt { pdus, digest: None }).render()
}

impl LargeTransactions {
    pub(crate) fn new(files: LargeAnswers) -> Self {
        let space = Leases::new(strangers::UNAUTHENTICATED_FILE_BYTES);
        Self { files, space, reading: Semaphore::new(1).into() }
    }

    /// All such files together take no more than half of the `spare` bytes of the database's disk, nor
    /// of what is free on their own, which may be another.
    async fn write(
        &self,
        mut body: UnreadBody,
        address: Address,
        spare: u64,
        revoked: &CancellationToken,
    ) -> Result<(Arc<File>, Option<Lease<Address>>)> {
        let (most, declared) = (sizes::TRANSACTION_IN_A_FILE as u64, body.declared_length());
        if declared.is_none_or(|length| length > most) {
            return Err(MatrixError::too_large(format!("The body is over {most} bytes")));
        }
        let file = self.files.new_file().await.map_err(of_disk)?;
        let disk = rustix::fs::fstatvfs(&file).map_err(MatrixError::internal)?;
        let room = most.min(spare.min(disk.f_bavail * disk.f_frsize) / 2).max(1);
        if declared > Some(room) {
            return Err(wade_store::Error::Full.into());
        }
        let mut file = tokio::fs::File::from_std(file);
        let (deadline, mut written, mut lease) = (time::Instant::now() + TIME_TO_ARRIVE, 0, None);
        while let Some(chunk) =
            time::timeout_at(deadline, body.chunk()).await.map_err(too_slow)??
        {
            written += chunk.len() as u64;
            drop(lease.take());
            lease = Some(self.space.take(address, (written * most / room) as usize, revoked));
            file.write_all(&chunk).await.map_err(of_disk)?;
        }
        file.flush().await.map_err(of_disk)?;
        Ok((file.into_std().await.into(), lease))
    }

    async fn read_through<T: Send + 'static>(
        &self,
        file: &Arc<File>,
        read: impl FnOnce(&File) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn = self.reading.clone().acquire_owned().await.map_err(MatrixError::internal)?;
        let mut file = file.clone();
        joined(task::spawn_blocking(move || {
            let _turn = turn;
            file.rewind().map_err(of_disk)?;
            read(&file)
        }))
        .await
    }
}

/// The PDUs and the EDUs.
fn lists_in(file: &File) -> serde_json::Result<[Vec<Place>; 2]> {
    let (mut scanner, mut lists) = (Scanner::new(file), [Vec::new(), Vec::new()]);
    scanner.object(|scanner, name| {
        let Some(list) = ["pdus", "edus"].iter().position(|&it| it == name) else {
            return scanner.skip().map(drop);
        };
        scanner.array(|scanner| {
            lists[list].push(scanner.skip()?);
            send::check_counts(lists[0].len(), lists[1].len())
                .map_err(|error| serde_json::Error::custom(error.message()))
        })
    })?;
    scanner.end().map(|()| lists)
}

/// An item that no transaction in memory could hold is invalid, and is passed over like any other such.
fn in_parts(items: Vec<Item>, origin: &ServerName) -> Vec<Vec<Item>> {
    let mut parts = Vec::<Vec<Item>>::new();
    for item in items {
        match parts.last_mut() {
            _ if item.length() > sizes::TRANSACTION as u64 => {
                tracing::warn!(%origin, bytes = item.length(), "a PDU or EDU is too large to be taken");
            }
            Some(part)
                if part.iter().chain([&item]).map(Item::length).sum::<u64>() <= BYTES_IN_A_PART =>
            {
                part.push(item)
            }
            _ => parts.push(vec![item]),
        }
    }
    parts
}

fn read_item(file: &File, item: &Item) -> Result<Box<RawValue>> {
    let bytes = item.read(file).map_err(of_disk)?;
    let text = String::from_utf8(Rewriter::escaping().rewrite(bytes));
    RawValue::from_string(text.map_err(MatrixError::not_json)?).map_err(MatrixError::not_json)
}

fn of_disk(error: io::Error) -> MatrixError {
    match error.kind() {
        io::ErrorKind::StorageFull => wade_store::Error::Full.into(),
        _ => MatrixError::internal(error),
    }
}

fn too_slow(_: time::error::Elapsed) -> MatrixError {
    let status = StatusCode::REQUEST_TIMEOUT;
    MatrixError::new(status, ErrorCode::Unknown, "The body took too long to arrive")
}
