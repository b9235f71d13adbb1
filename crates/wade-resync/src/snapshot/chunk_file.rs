//! The sealed chunks of one snapshot, in a file that a crash takes with it.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};
use wade_graph::Digest;

/// Ten times the largest room that we know of.
const MAX_BYTES: u64 = 1 << 30;

pub struct ChunkFile {
    pub(super) id: u32,
    file: File,
    contents: watch::Sender<Contents>,
    end: Mutex<u64>,
    last_used: Mutex<Instant>,
}

#[derive(Default)]
struct Contents {
    /// Each chunk's offset and size.
    places: HashMap<Digest, (u64, usize)>,
    expected: HashSet<Digest>,
}

/// While it lives, a request for one of the expected chunks is worth keeping waiting.
pub(crate) struct Expecting<'a>(&'a ChunkFile);

impl Drop for Expecting<'_> {
    fn drop(&mut self) {
        self.0.contents.send_modify(|contents| contents.expected = HashSet::new());
    }
}

impl ChunkFile {
    pub(super) fn new(id: u32, folder: &Path) -> io::Result<Self> {
        let (file, last_used) = (tempfile::tempfile_in(folder)?, Instant::now().into());
        Ok(Self { id, file, contents: watch::Sender::default(), end: 0.into(), last_used })
    }

    pub(crate) fn expect(&self, digests: impl IntoIterator<Item = Digest>) -> Expecting<'_> {
        self.contents.send_modify(|contents| contents.expected.extend(digests));
        Expecting(self)
    }

    /// Returns once the chunk is here, or is not to be expected.
    pub(super) async fn awaits(&self, digest: Digest) {
        let mut contents = self.contents.subscribe();
        contents.wait_for(|contents| !contents.expected.contains(&digest)).await.ok();
    }

    pub(super) fn has(&self, digest: Digest) -> bool {
        self.contents.borrow().places.contains_key(&digest)
    }

    pub(crate) fn put(&self, digest: Digest, sealed: &[u8]) -> io::Result<()> {
        let mut end = self.end.lock();
        if *end > MAX_BYTES {
            return Err(io::Error::other("the checkpoint is too large"));
        }
        self.file.write_all_at(sealed, *end)?;
        self.contents.send_modify(|contents| {
            contents.places.insert(digest, (*end, sealed.len()));
            contents.expected.remove(&digest);
        });
        *end += sealed.len() as u64;
        Ok(())
    }

    pub fn get(&self, digest: Digest) -> io::Result<Option<Vec<u8>>> {
        let place = self.contents.borrow().places.get(&digest).copied();
        let Some((offset, size)) = place else { return Ok(None) };
        let mut sealed = vec![0; size];
        self.file.read_exact_at(&mut sealed, offset)?;
        Ok(Some(sealed))
    }

    pub(super) fn touch(&self) {
        *self.last_used.lock() = Instant::now();
    }

    pub(super) fn idle(&self) -> Duration {
        self.last_used.lock().elapsed()
    }
}
