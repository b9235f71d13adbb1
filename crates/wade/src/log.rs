//! The log, on standard error. It never holds a secret or the text of a message.

use std::{
    io::{self, IsTerminal},
    str::FromStr,
    sync::LazyLock,
};

use parking_lot::RwLock;
use serde::Deserialize;
use tracing::{Metadata, Subscriber, subscriber::Interest};
use tracing_subscriber::{
    Layer,
    field::RecordFields,
    filter::{LevelFilter, Targets},
    fmt::{
        self, FormatFields,
        format::{DefaultFields, Writer},
    },
    layer::Context,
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
        let needs_escape = |it: char| it.is_control() || matches!(it, '\u{2028}' | '\u{2029}');
        if !text.contains(needs_escape) {
            return line.write_str(&text);
        }
        text.chars().try_for_each(|it| match needs_escape(it) {
            true => write!(line, "{}", it.escape_default()),
            false => line.write_char(it),
        })
    }
}

static LEVELS: LazyLock<RwLock<Targets>> = LazyLock::new(RwLock::default);

/// Filters by [`LEVELS`]. The verdict on each call site is cached, so this is asked only once for each.
/// The library's own reloading layer would take its lock whenever a task is polled.
struct ByLevels;

impl<S: Subscriber> Layer<S> for ByLevels {
    fn register_callsite(&self, site: &'static Metadata<'static>) -> Interest {
        if is_wanted(site) { Interest::always() } else { Interest::never() }
    }

    fn enabled(&self, site: &Metadata<'_>, _: Context<'_, S>) -> bool {
        is_wanted(site)
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Layer::<S>::max_level_hint(&*LEVELS.read())
    }
}

fn is_wanted(site: &Metadata<'_>) -> bool {
    LEVELS.read().would_enable(site.target(), site.level())
}

pub(crate) fn set_levels(Levels(levels): Levels) {
    *LEVELS.write() = levels;
    tracing::callsite::rebuild_interest_cache();
}

pub(crate) fn start(levels: Levels, format: Format) {
    set_levels(levels);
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
    tracing_subscriber::registry().with(lines).with(ByLevels).with(discretion).init();
}
