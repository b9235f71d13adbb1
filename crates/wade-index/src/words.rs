//! What counts as a word, and a Bloom filter of a block's words.

use std::cell::LazyCell;

use serde::Deserialize;
use wade_graph::Glance;
use wade_limits::reading::SEARCH_WORDS;

use crate::bloom::{self, Key};

/// A word is filed under its first so many characters. A word of a query that is as long as the
/// first of these also finds the words that it begins.
const PREFIX_LENGTHS: [usize; 2] = [4, 7];

/// The parts of events that can be searched (Client-Server API, "Server Side Search").
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    Body,
    Name,
    Topic,
}

impl Field {
    pub const ALL: [Self; 3] = [Self::Body, Self::Name, Self::Topic];

    pub(crate) fn text_of(event: &Glance) -> Option<(Self, String)> {
        #[derive(Deserialize)]
        struct Body {
            body: String,
        }
        #[derive(Deserialize)]
        struct Name {
            name: String,
        }
        #[derive(Deserialize)]
        struct Topic {
            topic: String,
        }
        let content = &*event.content;
        Some(match &*event.type_name {
            "m.room.message" => (Self::Body, serde_json::from_str::<Body>(content).ok()?.body),
            "m.room.name" => (Self::Name, serde_json::from_str::<Name>(content).ok()?.name),
            "m.room.topic" => (Self::Topic, serde_json::from_str::<Topic>(content).ok()?.topic),
            _ => return None,
        })
    }
}

/// The runs of letters and digits in a text. In scripts that are written without spaces, each
/// character is a word.
pub fn split(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        text = text.trim_start_matches(|c: char| !c.is_alphanumeric());
        let first = text.chars().next()?;
        let end = match stands_alone(first) {
            true => Some(first.len_utf8()),
            false => text.find(|c: char| !c.is_alphanumeric() || stands_alone(c)),
        };
        let word;
        (word, text) = text.split_at(end.unwrap_or(text.len()));
        Some(word)
    })
}

/// Thai and Lao, Burmese, Khmer, the Japanese syllabaries and the Chinese characters.
fn stands_alone(c: char) -> bool {
    matches!(c, '\u{e00}'..='\u{eff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}'
        | '\u{3040}'..='\u{30ff}' | '\u{3400}'..='\u{9fff}' | '\u{20000}'..='\u{3ffff}')
}

/// The stretches of `term` in which characters spell a word together. A Chinese character has a meaning
/// of its own, and in Japanese a change of script begins a word.
fn runs(term: &str) -> impl Iterator<Item = String> {
    let script = |c: &char| match c {
        _ if !stands_alone(*c) || is_separator(*c) => None,
        '\u{3400}'.. => None,
        '\u{30a0}'.. => Some("katakana"),
        _ => Some("other"),
    };
    let chars = Vec::from_iter(term.chars());
    let runs = chars.chunk_by(|a, b| script(a).is_some() && script(a) == script(b));
    Vec::from_iter(runs.filter(|run| run.len() > 1).map(String::from_iter)).into_iter()
}

/// Spaces and punctuation. The vowel and tone marks of scripts without spaces are part of their words.
fn is_separator(c: char) -> bool {
    !c.is_alphanumeric() && !stands_alone(c)
        || matches!(c, '\u{e4f}' | '\u{e5a}' | '\u{e5b}' | '\u{104a}' | '\u{104b}'
            | '\u{17d4}'..='\u{17d6}' | '\u{17d8}'..='\u{17da}' | '\u{30a0}' | '\u{30fb}')
}

/// The words that a text must all have, in lower case.
#[derive(Clone, Debug)]
pub struct Query {
    words: Vec<String>,
    /// Its [`runs`], which the text must have with nothing but separators in them.
    runs: Vec<String>,
}

impl Query {
    pub fn new(term: &str) -> Self {
        Self {
            words: split(&term.to_lowercase()).take(SEARCH_WORDS).map(str::to_owned).collect(),
            runs: runs(term).take(SEARCH_WORDS).collect(),
        }
    }

    /// For a pattern that has a wildcard between each two `pieces`. What follows a wildcard may be the
    /// end of a longer word, and what precedes one its beginning.
    pub fn between_wildcards(pieces: &[&str]) -> Self {
        let certain = pieces.iter().enumerate().map(|(nth, &piece)| {
            let piece =
                if nth == 0 { piece } else { piece.trim_start_matches(char::is_alphanumeric) };
            let whole_words = piece.trim_end_matches(char::is_alphanumeric);
            let is_prefix =
                split(piece).last().is_some_and(|it| it.chars().count() >= PREFIX_LENGTHS[0]);
            if is_prefix || nth + 1 == pieces.len() { piece } else { whole_words }
        });
        Self::new(&Vec::from_iter(certain).join(" "))
    }

    pub fn words(&self) -> &[String] {
        &self.words
    }

    /// The share of the text's words that match. `None` unless every word of the query is found.
    pub(crate) fn rank(&self, text: &str) -> Option<f64> {
        let finds = |wanted: &String, word: &str| match wanted.chars().nth(PREFIX_LENGTHS[0] - 1) {
            Some(_) => word.starts_with(wanted),
            None => word == wanted,
        };
        let text = text.to_lowercase();
        let unbroken = LazyCell::new(|| text.replace(is_separator, ""));
        // The first test is implied by the last, and is much the quickest.
        if !self.words.iter().all(|wanted| text.contains(wanted))
            || !self.runs.iter().all(|run| unbroken.contains(run))
            || !self.words.iter().all(|wanted| split(&text).any(|word| finds(wanted, word)))
        {
            return None;
        }
        let matching =
            split(&text).filter(|word| self.words.iter().any(|wanted| finds(wanted, word)));
        let matching = matching.count();
        (matching > 0).then(|| matching as f64 / split(&text).count() as f64)
    }

    /// False only if no text matches of which the [`filter_of`] words was made.
    pub(crate) fn may_match(&self, filter: &[u8]) -> bool {
        let mut keys = self.words.iter().flat_map(|word| keys(word));
        !filter.is_empty() && keys.all(|key| key.may_be_in(filter))
    }
}

pub(crate) fn filter_of(texts: impl Iterator<Item = String>) -> Vec<u8> {
    let mut all = Vec::new();
    texts.for_each(|text| all.extend(split(&text.to_lowercase()).flat_map(keys)));
    bloom::filter_of(all, 0)
}

/// The word's prefixes, which are part of the schema. A word that is shorter than all of them is its own key.
fn keys(word: &str) -> impl Iterator<Item = Key> {
    let length = word.chars().count().max(PREFIX_LENGTHS[0]);
    let prefixes = PREFIX_LENGTHS.into_iter().filter(move |&prefix| prefix <= length);
    prefixes.map(|prefix| Key::of(word.chars().take(prefix)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_passes_whatever_its_text_matches() {
        let text = "Soldering at 350°C: ÜBERMORGEN, 明天见!";
        let filter = filter_of([text.to_owned()].into_iter());
        for term in ["sold", "solderi", "SOLDERING at", "350", "c", "übermorgen", "明天"] {
            let query = Query::new(term);
            assert!(query.rank(text).is_some() && query.may_match(&filter), "{term}");
        }
        for term in ["", "?", "sol", "dering", "soldering iron", "今天"] {
            assert_eq!(Query::new(term).rank(text), None, "{term}");
        }
    }

    #[test]
    fn a_word_in_a_script_without_spaces_is_not_found_in_scattered_letters() {
        for (term, has, lacks) in
            [("นม", "ฉันดื่มนมสด", "วันนี้มีประชุม"), ("すいか", "すいかが好き", "いいですか")]
        {
            let query = Query::new(term);
            assert!(query.rank(has).is_some() && query.rank(lacks).is_none(), "{term}");
        }
    }

    #[test]
    fn words_in_a_script_without_spaces_are_found_with_something_between_them() {
        for (first, between, second) in [
            ("北京", "的", "天气"),
            ("ジョン", "・", "スミス"),
            ("りんご", "の", "ジュース"),
            ("東京", "の", "タワー"),
            ("ភាសា", "\u{200b}", "ខ្មែរ"),
            ("ရန်ကုန်", "၊", "မန္တလေး"),
            ("นมสด", " ", "อร่อย"),
        ] {
            let (with, without) = ([first, between, second].concat(), [first, second].concat());
            let (query, filter) = (Query::new(&without), filter_of([with.clone()].into_iter()));
            assert!(query.rank(&with).is_some() && query.may_match(&filter), "{with}");
        }
    }

    #[test]
    fn a_pattern_is_sought_only_by_the_words_that_its_wildcards_cannot_hide() {
        for (pattern, words) in
            [("flood*", "flood"), ("dam*", ""), ("*flood", ""), ("the we*r is up", "the is up")]
        {
            let query = Query::between_wildcards(&Vec::from_iter(pattern.split('*')));
            assert_eq!(query.words().join(" "), words);
        }
    }

    #[test]
    fn a_filter_passes_few_of_the_words_that_it_lacks() {
        let filter = filter_of((1000..2000).map(|number| number.to_string()));
        let passed = (2000..10_000).filter(|n| Query::new(&n.to_string()).may_match(&filter));
        assert!(passed.count() < 160);
    }
}
