//! What Synapse's `homeserver.yaml` says about where its things are.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use encoding_rs_io::DecodeReaderBytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedServerName, serde::Base64};
use serde::Deserialize;
use serde_json::{Map, Value};
use serde_saphyr::DuplicateKeyPolicy;
use wade_graph::Identity;

use crate::{Error, Result};

const DAY: i64 = 86_400_000;

/// Where Synapse's things are. What is `None` is where its settings say.
#[derive(Clone, Debug, Default)]
pub struct Locations {
    /// Files, and folders of them, as Synapse is given by `--config-path`.
    pub settings: Vec<PathBuf>,
    /// A SQLite file or a `postgres://` URL.
    pub database: Option<String>,
    pub media: Option<PathBuf>,
    pub signing_key: Option<PathBuf>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum DatabaseLocation {
    Sqlite(PathBuf),
    Postgres { url: String },
}

pub(crate) struct Config {
    pub server_name: OwnedServerName,
    pub database: DatabaseLocation,
    pub media: PathBuf,
    /// The lines of the key file. Synapse signs with the first.
    pub signing_keys: Vec<(String, Identity)>,
    pub old_signing_keys: BTreeMap<String, OldKey>,
    pub notaries: Vec<OwnedServerName>,
    pub pepper: String,
    /// Whether passwords and sessions are kept by the Matrix Authentication Service.
    pub delegates_logins: bool,
    /// Whether the passwords in the database open anything. If not, they may be long out of date.
    pub takes_own_passwords: bool,
    /// Whether Synapse shuts out an account that is past its expiry date.
    pub expires_accounts: bool,
    /// `None` if Synapse follows no retention policy, not even a room's own.
    pub retention: Option<Retention>,
    /// For how long a media ID that was handed out can be uploaded to.
    pub reservation_lifetime_ms: i64,
}

pub(crate) struct Retention {
    /// For the messages of a room that has no policy.
    pub default_lifetime_ms: Option<i64>,
}

#[derive(Deserialize)]
pub(crate) struct OldKey {
    pub key: Base64,
    pub expired_ts: MilliSecondsSinceUnixEpoch,
}

#[derive(Deserialize)]
struct Yaml {
    server_name: OwnedServerName,
    database: Option<Database>,
    media_store_path: Option<PathBuf>,
    signing_key: Option<String>,
    signing_key_path: Option<PathBuf>,
    old_signing_keys: Option<BTreeMap<String, OldKey>>,
    trusted_key_servers: Option<Vec<KeyServer>>,
    perspectives: Option<Perspectives>,
    password_config: Option<Passwords>,
    #[serde(default)]
    unused_expiration_time: Value,
    #[serde(default)]
    account_validity: Value,
    #[serde(default)]
    retention: Value,
    #[serde(default)]
    matrix_authentication_service: Value,
    #[serde(default)]
    experimental_features: Value,
}

#[derive(Deserialize)]
struct KeyServer {
    server_name: OwnedServerName,
}

/// The older way to name notaries.
#[derive(Deserialize)]
struct Perspectives {
    #[serde(default)]
    servers: BTreeMap<OwnedServerName, Value>,
}

#[derive(Deserialize)]
struct Database {
    name: Option<String>,
    #[serde(default)]
    args: Map<String, Value>,
}

#[derive(Default, Deserialize)]
struct Passwords {
    pepper: Option<String>,
    /// One that is missing is on, and one that is null is off.
    #[serde(flatten)]
    switches: Map<String, Value>,
}

impl Config {
    /// Synapse takes a relative path from where it is started, and we from its first file's folder.
    pub(crate) fn read(locations: &Locations) -> Result<Self> {
        let files = files_in(&locations.settings)?;
        let folder = files.first().and_then(|file| file.parent()).unwrap_or(Path::new(""));
        let yaml = merged(&files)?;
        let server_name = yaml.server_name;

        let key_file = yaml.signing_key_path.unwrap_or(format!("{server_name}.signing.key").into());
        let keys = match (&locations.signing_key, yaml.signing_key) {
            (Some(path), _) => read(path)?,
            (None, Some(keys)) => keys,
            (None, None) => read(&folder.join(key_file))?,
        };
        let lines = keys.lines().map(str::trim).filter(|line| !line.is_empty());
        let parse = |line: &str| Some((line.to_owned(), Identity::parse(&server_name, line)?));
        let signing_keys = lines.map(parse).collect::<Option<Vec<_>>>();
        let signing_keys = signing_keys.filter(|keys| !keys.is_empty()).ok_or_else(|| {
            Error::Refused("Synapse's signing key is not `ed25519 VERSION SEED`".to_owned())
        })?;

        let database = match (&locations.database, yaml.database) {
            (Some(url), _) if url.contains("://") => {
                DatabaseLocation::Postgres { url: url.clone() }
            }
            (Some(path), _) => DatabaseLocation::Sqlite(path.into()),
            (None, Some(database)) => database.location(folder),
            (None, None) => {
                let why = "Synapse's settings have no `database`; name it with --database";
                return Err(Error::Refused(why.to_owned()));
            }
        };
        let media = folder.join(yaml.media_store_path.unwrap_or("media_store".into()));
        let passwords = yaml.password_config.unwrap_or_default();
        let delegates_logins = is_on(&yaml.matrix_authentication_service["enabled"])
            || is_on(&yaml.experimental_features["msc3861"]["enabled"]);
        Ok(Self {
            server_name,
            database,
            media: locations.media.clone().unwrap_or(media),
            signing_keys,
            old_signing_keys: yaml.old_signing_keys.unwrap_or_default(),
            notaries: notaries(yaml.trusted_key_servers, yaml.perspectives),
            pepper: passwords.pepper.unwrap_or_default(),
            delegates_logins,
            takes_own_passwords: !delegates_logins
                && passwords
                    .switches
                    .get("enabled")
                    .is_none_or(|it| is_on(it) && it != "only_for_reauth")
                && passwords.switches.get("localdb_enabled").is_none_or(is_on),
            expires_accounts: is_on(&yaml.account_validity["enabled"]),
            retention: is_on(&yaml.retention["enabled"]).then(|| Retention {
                default_lifetime_ms: milliseconds(
                    &yaml.retention["default_policy"]["max_lifetime"],
                ),
            }),
            reservation_lifetime_ms: milliseconds(&yaml.unused_expiration_time).unwrap_or(DAY),
        })
    }
}

/// Synapse has a default only if neither setting is there.
fn notaries(listed: Option<Vec<KeyServer>>, older: Option<Perspectives>) -> Vec<OwnedServerName> {
    if listed.is_none() && older.is_none() {
        return vec![ruma::owned_server_name!("matrix.org")];
    }
    let older = older.into_iter().flat_map(|it| it.servers.into_keys());
    listed.into_iter().flatten().map(|it| it.server_name).chain(older).collect()
}

/// Synapse takes any value for a switch, and goes by whether Python calls it true. Even `"false"` is.
fn is_on(switch: &Value) -> bool {
    match switch {
        Value::Null => false,
        Value::Bool(is_on) => *is_on,
        Value::Number(number) => number.as_f64() != Some(0.0),
        Value::String(text) => !text.is_empty(),
        Value::Array(items) => !items.is_empty(),
        Value::Object(fields) => !fields.is_empty(),
    }
}

/// A duration is a number of milliseconds, or a text such as `30d`.
fn milliseconds(duration: &Value) -> Option<i64> {
    const UNITS: [(char, i64); 6] = [
        ('s', 1000),
        ('m', 60_000),
        ('h', 3_600_000),
        ('d', DAY),
        ('w', 7 * DAY),
        ('y', 365 * DAY),
    ];
    let Some(text) = duration.as_str() else { return duration.as_i64() };
    let with_unit = UNITS.into_iter().find_map(|(unit, ms)| Some((text.strip_suffix(unit)?, ms)));
    let (count, unit) = with_unit.unwrap_or((text, 1));
    Some(count.trim().parse::<i64>().ok()?.saturating_mul(unit))
}

impl Database {
    fn location(self, folder: &Path) -> DatabaseLocation {
        let text = |name: &str| match self.args.get(name)? {
            Value::String(text) => Some(text.clone()),
            other => other.as_u64().map(|number| number.to_string()),
        };
        if self.name.as_deref() != Some("psycopg2") {
            return DatabaseLocation::Sqlite(folder.join(text("database").unwrap_or_default()));
        } else if let Some(url) = text("dsn") {
            return DatabaseLocation::Postgres { url };
        }
        // Unless it is told to require TLS, Synapse does without, as it often must between containers.
        let has_tls = text("sslmode").is_some_and(|it| it == "require" || it.starts_with("verify"));
        let mut url =
            format!("postgres://?sslmode={}", if has_tls { "require" } else { "disable" });
        for (name, value) in [
            ("host", text("host").or(Some("/var/run/postgresql".to_owned()))),
            ("port", text("port")),
            ("dbname", text("dbname").or(text("database"))),
            ("user", text("user")),
            ("password", text("password")),
            ("options", text("options")),
        ] {
            let value = value.iter().map(|value| utf8_percent_encode(value, NON_ALPHANUMERIC));
            url.extend(value.map(|value| format!("&{name}={value}")));
        }
        DatabaseLocation::Postgres { url }
    }
}

/// A folder stands for its `.yaml` files, in the order of their names.
fn files_in(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push(path.clone());
            continue;
        }
        let entries = fs::read_dir(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let mut inside =
            Vec::from_iter(entries.map_err(Error::file(path))?.iter().map(|it| it.path()));
        inside.retain(|file| file.extension().is_some_and(|it| it == "yaml"));
        inside.sort();
        files.extend(inside);
    }
    Ok(files)
}

/// As in Synapse, a later file replaces a whole top-level setting, and so does a later line.
fn merged(files: &[PathBuf]) -> Result<Yaml> {
    let mut all = Map::new();
    for file in files {
        // An error would otherwise show the lines around it, and a secret may be among them.
        let options = serde_saphyr::options! {
            with_snippet: false,
            duplicate_keys: DuplicateKeyPolicy::LastWins,
        };
        let text = read(file)?;
        let settings: Option<Map<_, _>> = serde_saphyr::from_str_with_options(&text, options)
            .map_err(|error| {
                let odd = text.lines().position(|line| line.contains('\u{a0}'));
                let hint = odd
                    .map(|at| format!("; line {} has a no-break space", at + 1))
                    .unwrap_or_default();
                Error::Refused(format!("cannot read {}: {error}{hint}", file.display()))
            })?;
        all.extend(settings.unwrap_or_default());
    }
    serde_json::from_value(all.into())
        .map_err(|error| Error::Refused(format!("cannot use Synapse's settings: {error}")))
}

fn read(path: &Path) -> Result<String> {
    fs::File::open(path)
        .map(DecodeReaderBytes::new)
        .and_then(io::read_to_string)
        .map_err(Error::file(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn config_with(settings: &str) -> Config {
        let file = tempfile::NamedTempFile::new().unwrap();
        let key = format!("signing_key: ed25519 a_1 {}", "A".repeat(43));
        fs::write(&file, format!("server_name: example.org\ndatabase: {{}}\n{key}\n{settings}"))
            .unwrap();
        Config::read(&Locations { settings: vec![file.path().into()], ..Locations::default() })
            .unwrap()
    }

    #[test]
    fn a_switch_is_on_whenever_synapse_takes_it_so() {
        let on = ["true", "True", "yes", "on", "1", "'true'", "'false'"].map(|it| (it, true));
        let off = ["false", "False", "no", "off", "0", "''", "null"].map(|it| (it, false));
        for (value, is_on) in on.into_iter().chain(off) {
            let with = |section, switch| config_with(&format!("{section}: {{{switch}: {value}}}"));
            let found = [
                with("password_config", "enabled").takes_own_passwords,
                with("password_config", "localdb_enabled").takes_own_passwords,
                with("account_validity", "enabled").expires_accounts,
                with("retention", "enabled").retention.is_some(),
            ];
            assert_eq!(found, [is_on; 4], "{value}");
        }
        assert!(config_with("password_config: {pepper: salt}").takes_own_passwords);
        assert!(!config_with("password_config: {enabled: only_for_reauth}").takes_own_passwords);
    }

    #[test]
    fn the_notaries_are_those_that_synapse_would_ask() {
        let both =
            "trusted_key_servers: [{server_name: a.test}]\nperspectives: {servers: {b.test: {}}}";
        assert_eq!(config_with(both).notaries, ["a.test", "b.test"]);
        assert_eq!(config_with("").notaries, ["matrix.org"]);
        assert!(config_with("trusted_key_servers: []").notaries.is_empty());
    }

    #[test]
    fn a_key_file_may_have_a_byte_order_mark() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("\u{feff}ed25519 b_2 {}\r\n", "A".repeat(43))).unwrap();
        let config =
            config_with(&format!("signing_key: null\nsigning_key_path: {}", file.path().display()));
        assert_eq!(config.signing_keys[0].1.key_id(), "ed25519:b_2");
    }

    #[test]
    fn a_complaint_names_a_no_break_space_and_shows_no_secret() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "server_name:\u{a0}a.test\nform_secret: hush\n").unwrap();
        let complaint = merged(&[file.path().into()]).err().unwrap().to_string();
        assert!(complaint.ends_with("line 1 has a no-break space") && !complaint.contains("hush"));
    }

    #[test]
    fn a_reservation_lasts_as_long_as_synapse_has_promised() {
        assert_eq!(config_with("").reservation_lifetime_ms, DAY);
        assert_eq!(config_with("unused_expiration_time: 3d").reservation_lifetime_ms, 3 * DAY);
    }

    #[test]
    fn settings_are_gathered_as_debian_spreads_them() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
        fs::create_dir(folder.path().join("conf.d")).unwrap();
        write("homeserver.yaml", "database: {name: sqlite3}\nreport_stats: no\nreport_stats: no");
        write("conf.d/comments.yaml", "# Nothing is set here.");
        write("conf.d/name.yaml", "server_name: example.org");
        write("conf.d/name.yaml.old", "server_name: example.com");
        write(
            "conf.d/database.yaml",
            "database:\n  name: psycopg2\n  args: {user: s, password: a&b, host: db, port: 5433}",
        );
        write("example.org.signing.key", &format!("ed25519 a_1 {}\n", "A".repeat(43)));

        let settings = ["homeserver.yaml", "conf.d"].map(|name| folder.path().join(name)).into();
        let config = Config::read(&Locations { settings, ..Locations::default() }).unwrap();

        assert_eq!(config.server_name, "example.org");
        assert_eq!(config.signing_keys[0].1.key_id(), "ed25519:a_1");
        assert_eq!(config.media, folder.path().join("media_store"));
        let url = "postgres://?sslmode=disable&host=db&port=5433&user=s&password=a%26b".to_owned();
        assert_eq!(config.database, DatabaseLocation::Postgres { url });
    }
}
