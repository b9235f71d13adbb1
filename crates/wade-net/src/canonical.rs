//! The canonical form of a request's body, which is what its signature covers.
//!
//! This runs before the caller is authenticated, so it reads the text once and builds no tree.
//! Whatever has no canonical form, such as a float, stays as its sender wrote it.

use std::{borrow::Cow, ops::Range};

use serde::de::{Error, IgnoredAny};

/// Each level that is out of order costs another copy, so deeper ones are taken as they were sent.
const MAX_SORTED_DEPTH: usize = 32;

/// More than fit in an event. The members of a larger object stay in the order they were sent in.
const MAX_SORTED_MEMBERS: usize = 16_384;

pub(crate) fn canonical(json: &[u8]) -> serde_json::Result<Vec<u8>> {
    let text = str::from_utf8(json).map_err(Error::custom)?;
    serde_json::from_str::<IgnoredAny>(text)?;
    let mut writer = Writer { rest: text, out: Vec::with_capacity(json.len()) };
    writer.value(MAX_SORTED_DEPTH);
    Ok(writer.out)
}

/// Moves JSON that is known to be valid from `rest` to `out`.
struct Writer<'a> {
    rest: &'a str,
    out: Vec<u8>,
}

/// An object's member: its key, and where it stands in the output.
type Member<'a> = (Cow<'a, str>, Range<usize>);

impl<'a> Writer<'a> {
    fn value(&mut self, depth: usize) {
        match self.peek() {
            b'{' | b'[' if depth == 0 => self.copy(nested_length(self.rest.as_bytes())),
            b'{' => self.object(depth - 1),
            b'[' => self.list(b']', |writer| writer.value(depth - 1)),
            b'"' => drop(self.string()),
            _ => {
                let is_part = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
                self.copy(self.rest.bytes().take_while(is_part).count());
            }
        }
    }

    /// Copies an opening bracket, the items with their commas, and the bracket `end`.
    fn list(&mut self, end: u8, mut item: impl FnMut(&mut Self)) {
        self.copy(1);
        while self.peek() != end {
            item(self);
            if self.peek() == b',' {
                self.copy(1);
            }
        }
        self.copy(1);
    }

    fn object(&mut self, depth: usize) {
        let (start, mut members) = (self.out.len(), Vec::new());
        self.list(b'}', |writer| {
            let begins = writer.out.len();
            let key = writer.string();
            writer.peek();
            writer.copy(1);
            writer.value(depth);
            if members.len() <= MAX_SORTED_MEMBERS {
                members.push((key, begins..writer.out.len()));
            }
        });
        if members.len() <= MAX_SORTED_MEMBERS && !members.is_sorted_by(|a, b| a.0 < b.0) {
            self.sort(start, members);
        }
    }

    /// Rewrites the object that begins at `start`. Of two members with one key, the later counts.
    fn sort(&mut self, start: usize, mut members: Vec<Member<'a>>) {
        members.reverse();
        members.sort_by(|a, b| a.0.cmp(&b.0));
        members.dedup_by(|a, b| a.0 == b.0);
        let unsorted = self.out.split_off(start);
        for (position, (_, place)) in members.into_iter().enumerate() {
            self.out.push(if position == 0 { b'{' } else { b',' });
            self.out.extend_from_slice(&unsorted[place.start - start..place.end - start]);
        }
        self.out.push(b'}');
    }

    /// Writes a string with only the escapes that it needs, and gives its text.
    fn string(&mut self) -> Cow<'a, str> {
        let quoted = &self.rest[..string_length(self.rest.as_bytes())];
        if quoted.contains('\\')
            && let Ok(text) = serde_json::from_str::<String>(quoted)
        {
            serde_json::to_writer(&mut self.out, &text).expect("a vector takes anything");
            self.rest = &self.rest[quoted.len()..];
            return text.into();
        }
        self.copy(quoted.len());
        quoted[1..quoted.len() - 1].into()
    }

    /// Skips white space, and gives the next byte.
    fn peek(&mut self) -> u8 {
        self.rest = self.rest.trim_ascii_start();
        self.rest.as_bytes()[0]
    }

    fn copy(&mut self, length: usize) {
        let (copied, rest) = self.rest.split_at(length);
        self.out.extend_from_slice(copied.as_bytes());
        self.rest = rest;
    }
}

/// The length of the string that `json` begins with, quotes included.
fn string_length(json: &[u8]) -> usize {
    let mut at = 1;
    while json[at] != b'"' {
        at += if json[at] == b'\\' { 2 } else { 1 };
    }
    at + 1
}

/// The length of the object or array that `json` begins with.
fn nested_length(json: &[u8]) -> usize {
    let (mut at, mut open) = (1, 1);
    while open > 0 {
        match json[at] {
            b'"' => at += string_length(&json[at..]) - 1,
            b'{' | b'[' => open += 1,
            b'}' | b']' => open -= 1,
            _ => {}
        }
        at += 1;
    }
    at
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(json: &str) -> String {
        String::from_utf8(canonical(json.as_bytes()).unwrap()).unwrap()
    }

    #[test]
    fn encoding_agrees_with_the_specification_where_there_is_a_canonical_form() {
        let cases = [
            r#" { "b" : [ 1 , { "z" : null , "a" : true } , [ ] , { } ] , "a" : -7 } "#,
            r#"{"\u65e5":1,"本":2,"a\"":"\\","a":"]}\u0000\/","a!":0,"":""}"#,
            r#"{"k":1,"j":2,"k":{"y":1,"x":2}}"#,
            "7",
        ];
        for json in cases {
            let value: ruma::CanonicalJsonValue = serde_json::from_str(json).unwrap();
            assert_eq!(rewritten(json), value.to_string());
        }
    }

    #[test]
    fn what_is_too_deep_or_has_no_canonical_form_is_left_as_it_was() {
        let deep = |inner| "[".repeat(MAX_SORTED_DEPTH) + inner + &"]".repeat(MAX_SORTED_DEPTH);
        for json in [deep(r#"{"b": "]\"}", "a": [1]}"#), r#"["\ud800",1.0E+2]"#.into()] {
            assert_eq!(rewritten(&json), json);
        }
    }

    #[test]
    fn what_is_not_json_is_refused() {
        for json in ["", "{", "[1,]", "[1] 2", r#"{"a" 1}"#, r#""\"#] {
            assert!(canonical(json.as_bytes()).is_err(), "{json}");
        }
    }
}
