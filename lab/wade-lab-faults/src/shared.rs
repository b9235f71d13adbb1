//! Numbers that several processes read and change without a system call.

use std::{fs::File, io, ops::Deref, path::Path, slice, sync::atomic::AtomicU64};

use memmap2::MmapRaw;

/// A file of 64-bit words, mapped into memory.
#[derive(Debug)]
pub(crate) struct SharedWords(MmapRaw);

impl SharedWords {
    /// Makes a new file of zeros.
    pub(crate) fn create(path: &Path, words: usize) -> io::Result<Self> {
        File::create_new(path)?.set_len((words * size_of::<u64>()) as u64)?;
        Self::open(path)
    }

    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?).map(Self)
    }
}

impl Deref for SharedWords {
    type Target = [AtomicU64];

    #[expect(unsafe_code, reason = "there is no safe way to see shared memory as atomics")]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned and lives as long as `self`, any bits are a valid
        // word, and every process touches the words only atomically and never resizes the file.
        unsafe { slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / size_of::<u64>()) }
    }
}
