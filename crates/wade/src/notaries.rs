//! The notaries that an imported server has from Synapse. They stand in for the default.

use anyhow::{Context, Result};
use ruma::OwnedServerName;

use crate::{
    data_dir::NOTARIES_FILE,
    settings::{NOTARIES, Settings},
    storage::Storage,
};

pub(crate) fn keep_imported(storage: &Storage, notaries: &[OwnedServerName]) -> Result<()> {
    storage.replace_secret(NOTARIES_FILE, &serde_json::to_string(notaries)?)
}

/// Puts them in `settings`, unless the operator has written a list there.
pub(crate) fn use_imported(storage: &Storage, settings: &mut Settings) -> Result<()> {
    if !settings.written.has(NOTARIES)
        && let Some(list) = storage.secret_if_any(NOTARIES_FILE)?
    {
        settings.federation.conduct.notaries = serde_json::from_str(&list)
            .with_context(|| format!("{NOTARIES_FILE} is not a JSON list of servers"))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ruma::owned_server_name;

    use super::*;
    use crate::{data_dir::DataDir, settings::tests::read};

    #[test]
    fn synapses_notaries_replace_the_default_and_not_what_is_written() {
        let folder = tempfile::tempdir().unwrap();
        let storage = Storage::local(DataDir::open(&folder.path().join("data")).unwrap()).unwrap();
        let notaries = |line: &str| {
            let mut settings = read(&format!("server_name = 'a'\n{line}"), &[]).unwrap();
            use_imported(&storage, &mut settings).unwrap();
            settings.federation.conduct.notaries
        };
        assert_eq!(notaries(""), ["matrix.org"]);
        for imported in [vec![], vec![owned_server_name!("b.test")]] {
            keep_imported(&storage, &imported).unwrap();
            assert_eq!(notaries(""), imported);
            assert_eq!(notaries("federation.notaries = ['c.test']"), ["c.test"]);
        }
    }
}
