//! The settings under `[login]`.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use wade_client::PasswordLogin;
use wade_net::Url;
use wade_sso::ProviderSettings;

use super::source::Source;

#[derive(Debug)]
pub(crate) struct Login {
    pub passwords: PasswordLogin,
    pub has_oauth: bool,
    /// `None` if there is no provider.
    pub single_sign_on: Option<wade_sso::Settings>,
}

impl Login {
    pub(super) fn read(source: &mut Source, public_url: Option<&str>) -> Result<Self> {
        let has_passwords = source.take("login.passwords")?.unwrap_or(true);
        let clients = source.take("login.trusted_clients")?.unwrap_or_default();
        let providers: Vec<ProviderSettings> = source.take("login.providers")?.unwrap_or_default();
        let has_oauth = source.take("login.oauth")?.unwrap_or(false);
        ensure!(
            !has_oauth || public_url.is_some(),
            "`login.oauth` needs `client.public_url`, where browsers find its pages"
        );
        let passwords = if has_passwords { PasswordLogin::On } else { PasswordLogin::Off };
        if providers.is_empty() {
            ensure!(
                has_passwords,
                "with `login.passwords` off, nobody can log in: set `login.providers`"
            );
            return Ok(Self { passwords, has_oauth, single_sign_on: None });
        }

        let mut ids = HashSet::new();
        for ProviderSettings { id, .. } in &providers {
            // The specification's grammar for the ID, which becomes part of a path.
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
            ensure!(
                (1..=255).contains(&id.len()) && id.bytes().all(is_allowed),
                "wrong value for `login.providers`: the ID `{id}` may have only letters, digits and - . _ ~"
            );
            ensure!(ids.insert(id), "wrong value for `login.providers`: two have the ID `{id}`");
        }
        let public_url = public_url.filter(|url| Url::parse(url).is_ok());
        let public_url = public_url.context(
            "`login.providers` needs `client.public_url`, to which they send users back",
        )?;
        let public_url = public_url.trim_end_matches('/').to_owned();
        Ok(Self {
            passwords,
            has_oauth,
            single_sign_on: Some(wade_sso::Settings { public_url, providers, clients }),
        })
    }
}
