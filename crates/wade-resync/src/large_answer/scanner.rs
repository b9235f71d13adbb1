//! Walking through JSON that is too large to hold, one value at a time.

use std::{
    io::{self, Read},
    ops::Range,
};

use serde::{
    Deserialize,
    de::{Error as _, IgnoredAny},
};
use serde_json::{Deserializer, Error, Result};

/// No single value is held in memory beyond this size. The largest honest one lists the servers.
const MAX_VALUE_BYTES: usize = 4 << 20;

/// serde_json is five times as fast on a slice as on a reader, so this gives it slices.
pub struct Scanner<R> {
    reader: R,
    window: Vec<u8>,
    /// How much of the window has been passed, and how much came before the window.
    at: usize,
    before: u64,
    has_ended: bool,
}

impl<R: Read> Scanner<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, window: Vec::new(), at: 0, before: 0, has_ended: false }
    }

    /// Has `round` take the value of each member of an object, given its name.
    pub fn object(&mut self, mut round: impl FnMut(&mut Self, &str) -> Result<()>) -> Result<()> {
        self.sequence([b'{', b'}'], |scanner| {
            let name: String = scanner.value()?;
            scanner.expect(b':')?;
            round(scanner, &name)
        })
    }

    /// Has `round` take each element of an array.
    pub fn array(&mut self, round: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        self.sequence([b'[', b']'], round)
    }

    pub fn value<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T> {
        self.peek()?;
        let ahead = &self.window[self.at..];
        let ahead = &ahead[..ahead.len().min(MAX_VALUE_BYTES)];
        let mut values = Deserializer::from_slice(ahead).into_iter();
        let value = values.next().ok_or_else(|| Error::custom("it is cut short"))??;
        self.at += values.byte_offset();
        Ok(value)
    }

    /// Passes a value, and says where it was. An object or an array may be of any size, and need not be valid.
    pub fn skip(&mut self) -> Result<Range<u64>> {
        let start = self.offset()?;
        if !matches!(self.peek()?, Some(b'{' | b'[')) {
            self.value::<IgnoredAny>()?;
            return Ok(start..self.before + self.at as u64);
        }
        let (mut depth, mut is_in_string, mut is_escaped) = (0_u64, false, false);
        loop {
            if self.at == self.window.len() {
                self.slide().map_err(Error::io)?;
            }
            match self.window.get(self.at).ok_or_else(|| Error::custom("it is cut short"))? {
                _ if is_escaped => is_escaped = false,
                b'"' => is_in_string = !is_in_string,
                &byte if is_in_string => is_escaped = byte == b'\\',
                b'{' | b'[' => depth += 1,
                b'}' | b']' => depth -= 1,
                _ => {}
            }
            self.at += 1;
            if depth == 0 {
                return Ok(start..self.before + self.at as u64);
            }
        }
    }

    pub fn is_at_object(&mut self) -> Result<bool> {
        Ok(self.peek()? == Some(b'{'))
    }

    /// Of the next value, from the start of the whole.
    pub fn offset(&mut self) -> Result<u64> {
        self.peek().map(|_| self.before + self.at as u64)
    }

    pub fn end(mut self) -> Result<()> {
        self.peek()?.map_or(Ok(()), |_| Err(Error::custom("something follows its end")))
    }

    fn sequence(
        &mut self,
        [open, close]: [u8; 2],
        mut round: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.expect(open)?;
        if self.peek()? != Some(close) {
            round(self)?;
            while self.peek()? == Some(b',') {
                self.at += 1;
                round(self)?;
            }
        }
        self.expect(close)
    }

    fn expect(&mut self, byte: u8) -> Result<()> {
        if self.peek()? != Some(byte) {
            return Err(Error::custom(format_args!("expected `{}`", char::from(byte))));
        }
        self.at += 1;
        Ok(())
    }

    /// Passes white space, and sees to it that the window has the whole of the next value.
    fn peek(&mut self) -> Result<Option<u8>> {
        loop {
            if self.window.len() - self.at < MAX_VALUE_BYTES && !self.has_ended {
                self.slide().map_err(Error::io)?;
            }
            match self.window.get(self.at) {
                Some(b' ' | b'\t' | b'\n' | b'\r') => self.at += 1,
                next => return Ok(next.copied()),
            }
        }
    }

    fn slide(&mut self) -> io::Result<()> {
        self.window.drain(..self.at);
        self.before += std::mem::take(&mut self.at) as u64;
        let wanted = 2 * MAX_VALUE_BYTES - self.window.len();
        let read = self.reader.by_ref().take(wanted as u64).read_to_end(&mut self.window)?;
        self.has_ended = read < wanted;
        Ok(())
    }
}
