//! The lab's end of the preload library in `shim/`.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::Ordering::SeqCst,
};

use crate::shared::SharedWords;

pub(crate) fn library(dir: &Path) -> PathBuf {
    dir.join("shim.so")
}

pub(crate) fn install(dir: &Path) -> io::Result<()> {
    fs::write(library(dir), include_bytes!(concat!(env!("OUT_DIR"), "/shim.so")))
}

/// The fields of `struct control` in `shim/shim.h`, in order.
#[derive(Clone, Copy)]
pub(crate) enum Word {
    SourceAddress,
    HttpsPort,
    SkewNanos,
    SkewedReadings,
    KeepsUndoLog,
    ModelsFsync,
    FsyncNanos,
    NanosInFsync,
    DiskFull,
    RefusedWrites,
    Loaded,
}

/// One server's settings and counters, which its process sees change at once.
#[derive(Debug)]
pub(crate) struct Control(SharedWords);

impl Control {
    pub(crate) fn create(path: &Path) -> io::Result<Self> {
        SharedWords::create(path, Word::Loaded as usize + 1).map(Self)
    }

    pub(crate) fn get(&self, word: Word) -> u64 {
        self.0[word as usize].load(SeqCst)
    }

    /// Returns what was there before.
    pub(crate) fn set(&self, word: Word, value: u64) -> u64 {
        self.0[word as usize].swap(value, SeqCst)
    }
}
