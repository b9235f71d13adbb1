//! Looking at each event of an answer to `/state` as it passes, and keeping none.
//!
//! A stranger can have us ask, so however long the answer is, it may take neither memory nor disk.

use std::io::{self, Write};

use serde_json::value::RawValue;
use wade_graph::MAX_PDU_BYTES;

/// How many brackets are open inside an event: the answer's, the list's and its own.
const IN_AN_EVENT: usize = 3;

/// It only counts brackets. Whether what lies between them is JSON is for `visit`'s parser to say.
pub(super) struct StateSieve<F> {
    visit: F,
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// Whether the list that is open is the state, and not its auth chain.
    is_in_state: bool,
    /// The start of what has come since the last event or list.
    piece: Vec<u8>,
}

impl<F: FnMut(Box<RawValue>)> StateSieve<F> {
    pub(super) fn new(visit: F) -> Self {
        let (is_in_string, is_escaped, is_in_state, piece) = Default::default();
        Self { visit, depth: 0, is_in_string, is_escaped, is_in_state, piece }
    }

    fn take(&mut self, byte: u8) {
        if self.piece.len() <= MAX_PDU_BYTES {
            self.piece.push(byte);
        }
        if self.is_in_string {
            self.is_in_string = self.is_escaped || byte != b'"';
            self.is_escaped = !self.is_escaped && byte == b'\\';
            return;
        }
        match byte {
            b'"' => self.is_in_string = true,
            b'{' | b'[' => {
                self.depth += 1;
                if self.depth == IN_AN_EVENT - 1 {
                    self.is_in_state = self.piece.windows(6).any(|name| name == br#""pdus""#);
                }
                if self.depth <= IN_AN_EVENT {
                    self.piece.clear();
                    self.piece.push(byte);
                }
            }
            b'}' | b']' => {
                if self.depth == IN_AN_EVENT && self.is_in_state {
                    serde_json::from_slice(&self.piece).into_iter().for_each(&mut self.visit);
                }
                if self.depth <= IN_AN_EVENT {
                    self.piece.clear();
                }
                self.depth = self.depth.saturating_sub(1);
            }
            _ => {}
        }
    }
}

impl<F: FnMut(Box<RawValue>)> Write for StateSieve<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        bytes.iter().for_each(|&byte| self.take(byte));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_states_events_pass_whatever_their_strings_hold() {
        let events = [r#"{"a":"}\"]\\","b":[{}]}"#, r#"{ "pdus": [{"c":1}] }"#];
        let large = format!(r#"{{"a":"{}"}}"#, "{".repeat(MAX_PDU_BYTES));
        let [first, second] = events;
        let answer =
            format!(r#"{{"auth_chain":[{second}], "pdus" : [{first},{large}, {second}]}}"#);
        let mut found = Vec::new();
        let mut sieve = StateSieve::new(|event: Box<RawValue>| found.push(event.get().to_owned()));
        answer.bytes().for_each(|byte| sieve.write_all(&[byte]).unwrap());
        assert_eq!(found, events);
    }
}
