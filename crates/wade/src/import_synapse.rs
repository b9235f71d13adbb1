//! `wade import-synapse`: fills a new server from a stopped Synapse.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use clap::Args;
use tokio::runtime::Runtime;
use wade_graph::Identity;
use wade_import_synapse::{Locations, Purpose, Report, Synapse, Target, UnfitRooms};
use wade_index::Indexer;
use wade_rooms::Rooms;
use wade_store::Store;

use crate::{
    data_dir::{DataDir, IMPORTING_FILE, PEPPER_FILE, RESTORED_FILE, SIGNING_KEY_FILE},
    notaries,
    secrets::write_pepper,
    settings::Settings,
    storage::Storage,
};

/// In the data folder, which is on a disk that has room for a database.
const DRY_RUN_FOLDER: &str = "dry-run";
const NOTES_FILE: &str = "import-notes.tsv";
const ERASED_AT_ONCE: usize = 256;

#[derive(Args)]
pub(crate) struct ImportSynapse {
    /// Synapse's settings: the files and folders that it is given with --config-path.
    #[arg(required = true, value_name = "homeserver.yaml")]
    settings: Vec<PathBuf>,
    /// Import into a database that is then thrown away, and report. No files are copied.
    #[arg(long)]
    dry_run: bool,
    /// Give up the rooms that cannot be imported, such as those of versions 1 to 5, instead of failing.
    #[arg(long)]
    leave_rooms_behind: bool,
    /// Synapse's database, if it is not where its settings say.
    #[arg(long, value_name = "FILE_OR_URL")]
    database: Option<String>,
    /// Synapse's media folder, if it is not where its settings say.
    #[arg(long, value_name = "FOLDER")]
    media: Option<PathBuf>,
    /// Synapse's signing key, if it is not where its settings say.
    #[arg(long, value_name = "FILE")]
    signing_key: Option<PathBuf>,
}

impl ImportSynapse {
    pub(crate) fn run(self, ours: &Settings, runtime: &Runtime) -> Result<()> {
        let Self { settings, dry_run, leave_rooms_behind, database, media, signing_key } = self;
        let unfit = match dry_run || leave_rooms_behind {
            true => UnfitRooms::LeaveBehind,
            false => UnfitRooms::Refuse,
        };
        let purpose = if dry_run { Purpose::DryRun } else { Purpose::Move };
        let synapse =
            Synapse::open(&Locations { settings, database, media, signing_key }, purpose, unfit)?;
        let name = synapse.server_name();
        ensure!(
            name == ours.server_name,
            "Synapse is {name}, and `server_name` is {}; a server's name cannot be changed",
            ours.server_name
        );

        let folder = DataDir::open(&ours.data_dir)?;
        let (scratch, notes) = (folder.path().join(DRY_RUN_FOLDER), folder.path().join(NOTES_FILE));
        // A dry run that was killed has left it.
        fs::remove_dir_all(&scratch).ok();
        let storage = match purpose {
            Purpose::DryRun => Storage::local(DataDir::open(&scratch)?)?,
            Purpose::Move => Storage::open(folder, ours.postgres.as_ref())?,
        };
        let outcome = import(&synapse, &storage, ours).and_then(|(store, identity)| {
            if purpose == Purpose::Move {
                let rooms = runtime.block_on(Rooms::open(store.clone(), identity))?;
                erase_what_is_shown_though_redacted(&synapse, &rooms, runtime)?;
                runtime.block_on(index(&store, &rooms)).context("cannot index the rooms")?;
            }
            Ok(Report::read(&store, &notes)?)
        });
        fs::remove_dir_all(&scratch).ok();

        let report = outcome?;
        match purpose {
            Purpose::DryRun => println!("Nothing was imported. An import of {name} would copy:\n"),
            Purpose::Move => println!("Imported {name} into {storage}:\n"),
        }
        println!("{report}");
        if report.has_notes() {
            println!("The whole list is in {}.", notes.display());
        }
        let differing = report.rooms_that_differ();
        ensure!(differing == 0, "all is copied, but the state differs in {differing} of the rooms");
        Ok(())
    }
}

fn import(synapse: &Synapse, storage: &Storage, ours: &Settings) -> Result<(Store, Arc<Identity>)> {
    if !storage.has_run()? {
        storage.folder.create(IMPORTING_FILE, |_| Ok(()))?;
    }
    let store = storage.open_store_reserving(synapse.last_position()?);
    let store = store.with_context(|| storage.cannot_use())?;
    let identity = Identity::parse(synapse.server_name(), synapse.signing_key());
    let identity = Arc::new(identity.context("Synapse's signing key cannot be read")?);
    if synapse.claim(&store).with_context(|| storage.cannot_use())? {
        // From here on the database says that it is an import, and no old copy.
        storage.folder.remove(IMPORTING_FILE)?;
        storage.folder.remove(RESTORED_FILE)?;
        // The key that `wade init` has made has signed nothing.
        storage.replace_secret(SIGNING_KEY_FILE, synapse.signing_key())?;
        if !synapse.pepper().is_empty() {
            storage.replace_secret(PEPPER_FILE, &write_pepper(synapse.pepper()))?;
        }
        notaries::keep_imported(storage, synapse.notaries())?;
        synapse.copy(&identity, Target { store: &store, media: &ours.media })?;
    }
    Ok((store, identity))
}

/// An import before `0def56d0` left out the redactions in purged history. To run the command again mends that.
fn erase_what_is_shown_though_redacted(
    synapse: &Synapse,
    rooms: &Rooms,
    runtime: &Runtime,
) -> Result<()> {
    for room in rooms.all() {
        let (view, mut shown) = (room.view(), Vec::new());
        for id in synapse.redacted_events(room.id())? {
            if let Some(event) = view.find(&id)?
                && !event.lacks_content()
                && view.shown(event)?.redacted_because.is_none()
            {
                shown.push(id);
            }
        }
        for some in shown.chunks(ERASED_AT_ONCE) {
            runtime.block_on(room.erase_again(some.to_vec()))?;
        }
    }
    Ok(())
}

/// Otherwise threads, edits and search would be incomplete for the server's first minutes.
async fn index(store: &Store, rooms: &Rooms) -> Result<()> {
    let indexer = Indexer::new(store.clone());
    tracing::info!("indexing the rooms");
    for room in rooms.all() {
        indexer.finish(&room).await?;
    }
    Ok(())
}
