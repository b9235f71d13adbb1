//! Reading a file that somebody may have saved with an editor.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use encoding_rs_io::DecodeReaderBytes;

/// It is in UTF-8, unless a byte order mark says otherwise.
pub(crate) fn read(path: impl AsRef<Path>) -> io::Result<String> {
    io::read_to_string(DecodeReaderBytes::new(File::open(path)?))
}

/// For PEM, which may have text in any encoding between its blocks.
pub(crate) fn read_bytes(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    DecodeReaderBytes::new(File::open(path)?).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// An addition to a parser's complaint, since a no-break space looks like any other.
pub(crate) fn hint(text: &str) -> String {
    let line = text.lines().position(|line| line.contains('\u{a0}'));
    line.map(|at| format!("; line {} has a no-break space", at + 1)).unwrap_or_default()
}
