//! Settings as the operator wrote them: a file, with the environment laid on top.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::text_file;

const VARIABLE_PREFIX: &str = "WADE_";

/// Hands out each setting once, so that whatever is left at the end is unknown.
pub(super) struct Source {
    file: Table,
    folder: PathBuf,
    variables: BTreeMap<String, String>,
    known: Vec<&'static str>,
    pub(super) written: Written,
}

/// Where the settings came from, and the text of each that was set.
#[derive(Clone, Debug, Default)]
pub(crate) struct Written {
    pub file: Option<PathBuf>,
    texts: BTreeMap<&'static str, String>,
}

impl Written {
    pub(crate) fn has(&self, name: &str) -> bool {
        self.texts.contains_key(name)
    }

    /// The names of the settings that `other` has otherwise.
    pub(crate) fn differences(&self, other: &Self) -> BTreeSet<&'static str> {
        let names = self.texts.keys().chain(other.texts.keys()).copied();
        names.filter(|name| self.texts.get(name) != other.texts.get(name)).collect()
    }

    /// Gives the settings with these `names` the texts that they have in `other`.
    pub(crate) fn take_from(&mut self, other: Self, names: &[&str]) {
        self.texts.retain(|name, _| !names.contains(name));
        self.texts.extend(other.texts.into_iter().filter(|(name, _)| names.contains(name)));
    }
}

impl Source {
    pub(super) fn new(
        file: Option<&Path>,
        environment: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self> {
        let ours = environment.into_iter().filter(|(name, _)| name.starts_with(VARIABLE_PREFIX));
        Ok(Self {
            file: file.map(read_table).transpose()?.unwrap_or_default(),
            folder: file.and_then(Path::parent).map(Path::to_owned).unwrap_or_default(),
            variables: ours.collect(),
            known: Vec::new(),
            written: Written { file: file.map(Path::to_owned), ..Written::default() },
        })
    }

    /// Takes the setting called `name`, which is `key` or `section.key`.
    pub(super) fn take<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<T>> {
        self.known.push(name);
        let in_file = match name.split_once('.') {
            Some((section, key)) => {
                self.file.get_mut(section).and_then(|section| section.as_table_mut()?.remove(key))
            }
            None => self.file.remove(name),
        };
        let variable = variable_for(name);
        let text =
            self.variables.get(&variable).cloned().or(in_file.as_ref().map(Value::to_string));
        self.written.texts.extend(text.map(|text| (name, text)));
        let (origin, parsed) = match (self.variables.remove(&variable), in_file) {
            (Some(text), _) => (variable.as_str(), parse_variable(&text)),
            (None, Some(value)) => (name, as_meant(value)),
            (None, None) => return Ok(None),
        };
        parsed.map(Some).map_err(|error| anyhow!("wrong value for `{origin}`: {}", error.message()))
    }

    /// A relative path starts from the settings file, wherever the server was started.
    pub(super) fn resolve(&self, path: PathBuf) -> PathBuf {
        self.folder.join(path)
    }

    /// Fails on the first setting that nothing took.
    pub(super) fn finish(&self) -> Result<()> {
        if let Some(name) = self.left_in_file().first() {
            bail!("unknown setting `{name}`; did you mean `{}`?", self.nearest(name).1);
        }
        for variable in self.variables.keys() {
            let name = variable[VARIABLE_PREFIX.len()..].replace("__", ".").to_lowercase();
            let (distance, nearest) = self.nearest(&name);
            // The prefix is not ours alone: Kubernetes sets `WADE_PORT` for a service called wade.
            if name.contains('.') || distance <= 2 {
                bail!("unknown setting `{variable}`; did you mean `{}`?", variable_for(nearest));
            }
        }
        Ok(())
    }

    fn left_in_file(&self) -> Vec<String> {
        let names = self.file.iter().flat_map(|(name, value)| match value {
            Value::Table(section) => section.keys().map(|key| format!("{name}.{key}")).collect(),
            _ => vec![name.clone()],
        });
        names.collect()
    }

    /// The known setting fewest edits away. Putting a key in the wrong section counts as one.
    fn nearest(&self, name: &str) -> (usize, &'static str) {
        let key = |name: &str| name.rsplit('.').next().unwrap_or_default().to_owned();
        let distance = |known: &str| {
            let whole = strsim::damerau_levenshtein(name, known);
            (whole.min(1 + strsim::damerau_levenshtein(&key(name), &key(known))), whole)
        };
        let candidates = self.known.iter().map(|known| (distance(known), *known));
        let ((distance, _), known) = candidates.min().expect("some setting has been taken");
        (distance, known)
    }
}

fn read_table(path: &Path) -> Result<Table> {
    let text = text_file::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        anyhow!("{}, line {line}: {}{}", path.display(), error.message(), text_file::hint(&text))
    })
}

fn variable_for(name: &str) -> String {
    format!("{VARIABLE_PREFIX}{}", name.replace('.', "__").to_uppercase())
}

/// Where the value will not do as it is, quotes are added to a number or taken off anything, and
/// `localhost` stands for its address.
fn as_meant<T: DeserializeOwned>(value: Value) -> Result<T, toml::de::Error> {
    let meant = match &value {
        Value::Integer(number) => Some(Value::from(number.to_string())),
        Value::String(text) => match text.strip_prefix("localhost:") {
            Some(port) => Some(format!("127.0.0.1:{port}").into()),
            None => text.parse().ok(),
        },
        _ => None,
    };
    value.try_into().or_else(|error| meant.and_then(|it| it.try_into().ok()).ok_or(error))
}

/// A variable is the text itself where the setting is text, and otherwise a TOML value.
fn parse_variable<T: DeserializeOwned>(text: &str) -> Result<T, toml::de::Error> {
    as_meant(text.into()).or_else(|not_text| match text.parse::<Value>() {
        Ok(value) => value.try_into(),
        Err(_) => Err(not_text),
    })
}
