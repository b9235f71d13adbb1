//! Keeping serde_json's reserved key away from serde_json.
//!
//! serde_json gives the key [`RESERVED`] a meaning of its own. Depending on the type that is asked
//! for, it refuses a document in which an object begins with that key, or reads the object as
//! something else. Any user may put the key in an event, which would then spoil every request and
//! answer that carries it.
//!
//! So JSON is *escaped* as it enters Wade, by adding a `~` wherever the reserved name occurs, and
//! unescaped as it leaves. All JSON in memory and in the store is escaped. Hashes, signatures and
//! size limits apply to the unescaped text. Escaping keeps the order of keys, so canonical JSON
//! stays canonical.

use std::{
    borrow::Cow,
    io::{self, Write},
};

use memchr::memmem;

/// The reserved name, as it is spelled outside Wade.
pub const RESERVED: &str = "$serde_json::private::RawValue";
/// The reserved name, as it is spelled inside Wade.
pub const ESCAPED: &str = "$serde_json::private::RawValue~";

/// Escapes a whole text.
pub fn escape(text: &str) -> Cow<'_, str> {
    if text.contains(RESERVED) { text.replace(RESERVED, ESCAPED).into() } else { text.into() }
}

/// Unescapes a whole text.
pub fn unescape(text: &str) -> Cow<'_, str> {
    if text.contains(ESCAPED) { text.replace(ESCAPED, RESERVED).into() } else { text.into() }
}

/// Escapes or unescapes a body that may be cut into chunks anywhere.
#[derive(Clone, Copy, Debug)]
pub struct Rewriter {
    direction: Direction,
    /// How many bytes of the name the chunks so far have ended with.
    matched: usize,
}

#[derive(Clone, Copy, Debug)]
enum Direction {
    Escape,
    Unescape,
}

impl Rewriter {
    pub fn escaping() -> Self {
        Self { direction: Direction::Escape, matched: 0 }
    }

    pub fn unescaping() -> Self {
        Self { direction: Direction::Unescape, matched: 0 }
    }

    /// Rewrites the next chunk. It is copied only if it changes.
    pub fn rewrite<T: AsRef<[u8]> + From<Vec<u8>>>(&mut self, chunk: T) -> T {
        self.changed(chunk.as_ref()).map_or(chunk, T::from)
    }

    /// A writer that rewrites everything on its way to `sink`.
    pub fn writing_to<W: Write>(self, sink: W) -> Rewriting<W> {
        Rewriting { rewriter: self, sink }
    }

    fn changed(&mut self, chunk: &[u8]) -> Option<Vec<u8>> {
        let (mut out, mut copied) = (Vec::new(), 0);
        for end in self.ends_of_names(chunk) {
            out.extend_from_slice(&chunk[copied..end]);
            match self.direction {
                Direction::Escape => out.push(b'~'),
                Direction::Unescape => out.truncate(out.len() - 1),
            }
            copied = end;
        }
        (copied > 0).then(|| [&out, &chunk[copied..]].concat())
    }

    /// Where each name ends in `chunk`. Only a name's first byte is a `$`, so no two overlap.
    fn ends_of_names(&mut self, chunk: &[u8]) -> Vec<usize> {
        let name = match self.direction {
            Direction::Escape => RESERVED.as_bytes(),
            Direction::Unescape => ESCAPED.as_bytes(),
        };
        let rest = &name[self.matched..];
        if chunk.len() < rest.len() && rest.starts_with(chunk) {
            self.matched += chunk.len();
            return Vec::new();
        }
        let begun_earlier = (self.matched > 0 && chunk.starts_with(rest)).then_some(rest.len());
        self.matched = (1..name.len()).find(|&n| chunk.ends_with(&name[..n])).unwrap_or(0);
        let whole = memmem::find_iter(chunk, name).map(|start| start + name.len());
        begun_earlier.into_iter().chain(whole).collect()
    }
}

/// See [`Rewriter::writing_to`].
#[derive(Debug)]
pub struct Rewriting<W> {
    rewriter: Rewriter,
    sink: W,
}

impl<W> Rewriting<W> {
    pub fn into_inner(self) -> W {
        self.sink
    }
}

impl<W: Write> Write for Rewriting<W> {
    fn write(&mut self, chunk: &[u8]) -> io::Result<usize> {
        let changed = self.rewriter.changed(chunk);
        self.sink.write_all(changed.as_deref().unwrap_or(chunk)).map(|()| chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::value::RawValue;

    use super::*;

    fn awkward() -> String {
        format!(r#"{{"{RESERVED}":{{"{RESERVED}":"${RESERVED}{RESERVED}"}},"{ESCAPED}":"$ser"}}"#)
    }

    #[test]
    fn serde_json_reads_escaped_text_like_any_other() {
        assert!(RawValue::from_string(awkward()).is_err(), "this module is no longer needed");

        let escaped = escape(&awkward()).into_owned();
        let tree: serde_json::Value = serde_json::from_str(&escaped).unwrap();
        assert_eq!(unescape(&tree.to_string()), awkward());
        assert!(RawValue::from_string(escaped).is_ok());
    }

    #[test]
    fn a_body_is_rewritten_alike_however_it_is_cut() {
        let through = |rewriter: Rewriter, text: &str, size| {
            let mut writer = rewriter.writing_to(Vec::new());
            text.as_bytes().chunks(size).for_each(|chunk| writer.write_all(chunk).unwrap());
            String::from_utf8(writer.into_inner()).unwrap()
        };
        for size in 1..=awkward().len() {
            let escaped = through(Rewriter::escaping(), &awkward(), size);
            assert_eq!(escaped, escape(&awkward()));
            assert_eq!(through(Rewriter::unescaping(), &escaped, size), awkward());
        }
    }
}
