//! A checksum in the last bytes of every page, kept by a thin layer between SQLite and the file.
//!
//! The layer is SQLite's own file system with a few methods replaced. It seals a page on its way
//! into the database file and checks it on the way back. A page that comes from the write-ahead
//! log is checked against [the sum of its frame](super::frames) instead (journal/the-store.md).

#![expect(
    unsafe_code,
    reason = "a file system for SQLite is a C interface; see journal/the-store.md"
)]

use std::{
    cell::Cell,
    ffi::{CStr, c_int, c_void},
    path::Path,
    ptr, slice,
    sync::LazyLock,
};

use rusqlite::{
    Connection, DEFAULT_NAME, FileControl, OpenFlags,
    ffi::{self, sqlite3_file, sqlite3_filename, sqlite3_io_methods, sqlite3_vfs},
};

use super::frames;

const NAME: &CStr = c"sealed";
const SEAL_BYTES: usize = size_of::<u32>();
/// Anything shorter is a look at the header, which is read again with its page.
const SMALLEST_PAGE: c_int = 512;

/// The error for a page that does not match its seal.
pub(super) const BROKEN: c_int = ffi::SQLITE_IOERR_DATA;

pub(super) fn open(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    LazyLock::force(&PLAIN);
    let connection = Connection::open_with_flags_and_vfs(path, flags, NAME)?;
    connection.file_control(DEFAULT_NAME, FileControl::ReserveBytes(&mut (SEAL_BYTES as c_int)))?;
    Ok(connection)
}

/// It covers the offset too, so a good page in the wrong place does not pass.
fn seal_of(content: &[u8], offset: i64) -> [u8; SEAL_BYTES] {
    let mut sum = crc32fast::Hasher::new();
    sum.update(&offset.to_le_bytes());
    sum.update(content);
    sum.finalize().to_le_bytes()
}

/// What we need of SQLite's own file system. Ours is registered when this is first used.
struct Plain {
    open: unsafe extern "C" fn(
        *mut sqlite3_vfs,
        sqlite3_filename,
        *mut sqlite3_file,
        c_int,
        *mut c_int,
    ) -> c_int,
    /// The size of its record of an open file, behind which we keep our [`Methods`].
    file_size: usize,
}

static PLAIN: LazyLock<Plain> = LazyLock::new(|| {
    // To count its memory, SQLite takes one lock for the whole process at every allocation, and all
    // connections wait for each other. Nobody reads the count.
    // SAFETY: the option takes one integer. Our connections are opened only after this, and if
    // SQLite has been started by another, the call is refused.
    unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int) };
    // SAFETY: the bundled SQLite has a default file system, which lives for ever.
    let plain = unsafe { *ffi::sqlite3_vfs_find(ptr::null()) };
    let file_size = (plain.szOsFile as usize).next_multiple_of(align_of::<Methods>());
    let sealed = sqlite3_vfs {
        szOsFile: (file_size + size_of::<Methods>()) as c_int,
        zName: NAME.as_ptr(),
        xOpen: Some(open_file),
        ..plain
    };
    // SAFETY: it is never freed. If this fails, so does opening a database by that name.
    unsafe { ffi::sqlite3_vfs_register(Box::into_raw(Box::new(sealed)), 0) };
    Plain { open: plain.xOpen.expect("a file system opens files"), file_size }
});

/// A database file or its log points at `sealed`, and so at the whole of this.
#[repr(C)]
struct Methods {
    sealed: sqlite3_io_methods,
    plain: sqlite3_io_methods,
    /// The lowest place in a log that this connection has written since it last synced. Until it
    /// commits, the sums from there on may be out of date.
    unsynced_from: Cell<i64>,
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: `file` has the `szOsFile` bytes that we asked for, aligned to 8, and stays in place
    // until it is closed. An open that succeeds has set its methods.
    unsafe {
        let code = (PLAIN.open)(vfs, name, file, flags, out_flags);
        let is_log = flags & ffi::SQLITE_OPEN_WAL != 0;
        if code == ffi::SQLITE_OK && (is_log || flags & ffi::SQLITE_OPEN_MAIN_DB != 0) {
            let plain = *(*file).pMethods;
            let sealed = match is_log {
                true => sqlite3_io_methods {
                    xRead: Some(read_log),
                    xWrite: Some(write_log),
                    xSync: Some(sync_log),
                    ..plain
                },
                false => sqlite3_io_methods {
                    // Later versions can map pages into memory, past `read`.
                    iVersion: plain.iVersion.min(2),
                    xRead: Some(read),
                    xWrite: Some(write),
                    xDeviceCharacteristics: Some(characteristics),
                    ..plain
                },
            };
            let methods = file.byte_add(PLAIN.file_size).cast::<Methods>();
            methods.write(Methods { sealed, plain, unsynced_from: Cell::new(i64::MAX) });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

/// # Safety
///
/// `file` is a database or a log that [`open_file`] opened, and no other thread uses it.
unsafe fn methods<'a>(file: *mut sqlite3_file) -> &'a Methods {
    // SAFETY: its methods are then the first field of a `Methods`.
    unsafe { &*(*file).pMethods.cast::<Methods>() }
}

/// # Safety
///
/// As for [`methods`].
unsafe fn plain<'a>(file: *mut sqlite3_file) -> &'a sqlite3_io_methods {
    // SAFETY: the caller sees to it.
    unsafe { &methods(file).plain }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, to: *mut c_void, size: c_int, at: i64) -> c_int {
    // SAFETY: SQLite calls this for a file of ours, with room for `size` bytes.
    let code = unsafe { plain(file).xRead.map_or(ffi::SQLITE_MISUSE, |f| f(file, to, size, at)) };
    if size < SMALLEST_PAGE || !matches!(code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ) {
        return code;
    }
    // SAFETY: all are set now, since a short read fills up with zeros.
    let page = unsafe { slice::from_raw_parts(to.cast::<u8>(), size as usize) };
    match page.split_last_chunk() {
        Some((content, seal)) if *seal == seal_of(content, at) => code,
        // While it moves pages, SQLite may read one that the file does not have yet. It notices by
        // itself if a file is shorter than its header says.
        _ if code == ffi::SQLITE_IOERR_SHORT_READ && page.iter().all(|&byte| byte == 0) => code,
        _ => BROKEN,
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    from: *const c_void,
    size: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite passes `size` bytes. To a database file it writes only whole pages.
    let mut page = unsafe { slice::from_raw_parts(from.cast::<u8>(), size as usize) }.to_vec();
    if let Some((content, seal)) = page.split_last_chunk_mut() {
        *seal = seal_of(content, at);
    }
    // SAFETY: SQLite calls this for a file of ours, and the copy is as long as the page.
    unsafe {
        plain(file).xWrite.map_or(ffi::SQLITE_MISUSE, |f| f(file, page.as_ptr().cast(), size, at))
    }
}

/// Otherwise SQLite reads long values in pieces that are not pages, which cannot be checked.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite calls this for a file of ours.
    let plain = unsafe { plain(file).xDeviceCharacteristics.map_or(0, |f| f(file)) };
    plain & !ffi::SQLITE_IOCAP_SUBPAGE_READ
}

unsafe extern "C" fn read_log(
    file: *mut sqlite3_file,
    to: *mut c_void,
    size: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite calls this for a file of ours.
    let Methods { plain, unsynced_from, .. } = unsafe { methods(file) };
    let Some(read) = plain.xRead else { return ffi::SQLITE_MISUSE };
    // SAFETY: SQLite has room for `size` bytes.
    let code = unsafe { read(file, to, size, at) };
    let places = frames::places_for(size.into(), at).filter(|_| at < unsynced_from.get());
    let (ffi::SQLITE_OK, Some((header_at, sum_before_at))) = (code, places) else { return code };
    let (mut header, mut sum_before) = ([0; frames::HEADER], [0; frames::SUM]);
    for (bytes, at) in [(&mut header[..], header_at), (&mut sum_before[..], sum_before_at)] {
        // SAFETY: the length is that of the buffer.
        match unsafe { read(file, bytes.as_mut_ptr().cast(), bytes.len() as c_int, at) } {
            ffi::SQLITE_OK => {}
            failure => return failure,
        }
    }
    // SAFETY: the first read has set them all.
    let page = unsafe { slice::from_raw_parts(to.cast::<u8>(), size as usize) };
    if frames::is_sound(sum_before, header, page) { code } else { BROKEN }
}

unsafe extern "C" fn write_log(
    file: *mut sqlite3_file,
    from: *const c_void,
    size: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite calls this for a file of ours, and passes `size` bytes.
    unsafe {
        methods(file).unsynced_from.update(|lowest| lowest.min(at));
        plain(file).xWrite.map_or(ffi::SQLITE_MISUSE, |f| f(file, from, size, at))
    }
}

unsafe extern "C" fn sync_log(file: *mut sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: SQLite calls this for a file of ours.
    unsafe {
        methods(file).unsynced_from.set(i64::MAX);
        plain(file).xSync.map_or(ffi::SQLITE_MISUSE, |f| f(file, flags))
    }
}
