//! Patterns with `*` and `?` (Appendices, "Glob-style matching"), which ignore case.

use wade_index::words::Query;

use super::body::{Body, Pairs};

pub(crate) struct Glob {
    /// The lowercase stretches between the stars. There is always one.
    parts: Vec<String>,
    /// False for a name, in which `?` stands only for itself.
    has_wildcards: bool,
    /// Some of those that a text must have in order to match.
    pairs: Pairs,
}

impl Glob {
    pub(crate) fn new(pattern: &str) -> Self {
        if !pattern.contains(['*', '?']) {
            return Self::literal(pattern);
        }
        let parts = pattern.to_lowercase().split('*').map(String::from).collect();
        Self { parts, has_wildcards: true, pairs: Pairs::default() }
    }

    pub(crate) fn literal(text: &str) -> Self {
        let text = text.to_lowercase();
        Self { pairs: Pairs::of(&text), parts: vec![text], has_wildcards: false }
    }

    pub(crate) fn as_literal(&self) -> Option<&str> {
        (!self.has_wildcards).then(|| self.parts[0].as_str())
    }

    /// What a search would find in every text that has it, which may be no word at all.
    pub(super) fn query(&self) -> Query {
        let pieces = self.parts.iter().flat_map(|part| part.split(|c| self.is_any(c)));
        Query::between_wildcards(&Vec::from_iter(pieces))
    }

    /// Whether it matches the whole of `text`.
    pub(super) fn matches(&self, text: &str) -> bool {
        if let Some(literal) = self.as_literal().filter(|literal| literal.is_ascii()) {
            return text.eq_ignore_ascii_case(literal);
        }
        let text = text.to_lowercase();
        self.search(&text, |start| start == 0, |end| end == text.len())
    }

    /// Whether it matches a stretch of the text that starts and ends at word boundaries.
    pub(super) fn is_in(&self, Body { text, pairs }: &Body) -> bool {
        if !pairs.include(self.pairs) {
            return false;
        }
        if let Some(literal) = self.as_literal()
            && (literal.is_empty() || !text.contains(literal))
        {
            return literal == text;
        }
        let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
        let is_boundary = |at: usize| {
            let (before, after) = text.as_bytes().split_at(at);
            !(before.last().is_some_and(is_word) && after.first().is_some_and(is_word))
        };
        self.search(text, is_boundary, is_boundary)
    }

    /// The earliest place for each part leaves the most for the rest, so nothing is tried twice.
    fn search(
        &self,
        text: &str,
        may_start: impl Fn(usize) -> bool,
        may_end: impl Fn(usize) -> bool,
    ) -> bool {
        let last = self.parts.len() - 1;
        let place = |from: usize, (index, part): (usize, &String)| {
            (from..=text.len())
                .filter(|&start| text.is_char_boundary(start) && (index > 0 || may_start(start)))
                .filter_map(|start| self.end_of(part, text, start))
                .find(|&end| index < last || may_end(end))
        };
        self.parts.iter().enumerate().try_fold(0, place).is_some()
    }

    /// Where `part` ends, if `text` has it at `start`.
    fn end_of(&self, part: &str, text: &str, start: usize) -> Option<usize> {
        let mut rest = text[start..].chars();
        let fits = |wanted| rest.next().is_some_and(|it| it == wanted || self.is_any(wanted));
        part.chars().all(fits).then(|| text.len() - rest.as_str().len())
    }

    fn is_any(&self, character: char) -> bool {
        self.has_wildcards && character == '?'
    }
}
