//! The log, on standard error. It never holds a secret or the text of a message.

use std::{
    io::{self, IsTerminal},
    str::FromStr,
};

use serde::Deserialize;
use tracing_subscriber::{
    field::RecordFields,
    filter::{LevelFilter, Targets},
    fmt::{
        self, FormatFields,
        format::{DefaultFields, Writer},
    },
    prelude::*,
};

/// ruma narrates every authorization, so it stays quiet unless asked for by name.
const DEFAULT_LEVELS: &str = "info,ruma=error";

/// Below this level, these libraries print the values in our queries and the bytes on the wire.
const INDISCREET: [&str; 2] = ["tokio_postgres", "rustls"];
const DISCREET_LEVEL: LevelFilter = LevelFilter::INFO;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Format {
    #[default]
    Text,
    /// One object a line.
    Json,
}

/// A level, or levels by crate, as in `info,wade_http=debug`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Levels(Targets);

impl Default for Levels {
    fn default() -> Self {
        Self(DEFAULT_LEVELS.parse().expect("the default is valid"))
    }
}

impl TryFrom<String> for Levels {
    type Error = String;

    /// Stricter than [`Targets`], which takes any unknown word for a crate and silences all others.
    fn try_from(text: String) -> Result<Self, String> {
        let level = |word: &str| match LevelFilter::from_str(word) {
            Ok(level) if !word.is_empty() => Ok(level),
            _ => Err(format!("`{word}` is not one of off, error, warn, info, debug and trace")),
        };
        let add = |targets: Targets, part: &str| match part.trim().split_once('=') {
            Some((name, word)) => Ok(targets.with_target(name.replace('-', "_"), level(word)?)),
            None => level(part.trim()).map(|level| targets.with_default(level)),
        };
        text.split(',').try_fold(Self::default().0, add).map(Self)
    }
}

/// Escapes control characters, so that no ID or reason can begin a line or command a terminal.
struct EscapedFields;

impl<'w> FormatFields<'w> for EscapedFields {
    fn format_fields<R: RecordFields>(&self, mut line: Writer<'w>, fields: R) -> std::fmt::Result {
        let mut text = String::new();
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        text.chars().try_for_each(|it| {
            match it.is_control() || matches!(it, '\u{2028}' | '\u{2029}') {
                true => write!(line, "{}", it.escape_default()),
                false => line.write_char(it),
            }
        })
    }
}

pub(crate) fn start(Levels(levels): Levels, format: Format) {
    let lines = fmt::layer().with_writer(io::stderr);
    let lines = match format {
        Format::Text => {
            lines.with_ansi(io::stderr().is_terminal()).fmt_fields(EscapedFields).boxed()
        }
        Format::Json => lines.json().flatten_event(true).boxed(),
    };
    let discretion = Targets::new()
        .with_default(LevelFilter::TRACE)
        .with_targets(INDISCREET.map(|name| (name, DISCREET_LEVEL)));
    tracing_subscriber::registry().with(lines).with(levels).with(discretion).init();
}
