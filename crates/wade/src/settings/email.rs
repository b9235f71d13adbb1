//! The settings under `[email]`.

use anyhow::{Result, anyhow, bail, ensure};
use wade_email::Mailer;
use wade_net::Url;

use super::source::Source;

/// Takes the settings. They are judged later, since one that is missing may only be misspelt.
pub(super) fn take(source: &mut Source) -> Result<[Option<String>; 2]> {
    Ok([source.take("email.smtp_url")?, source.take("email.from")?])
}

pub(super) fn mailer(
    taken: [Option<String>; 2],
    public_url: Option<&str>,
) -> Result<Option<Mailer>> {
    let (url, from) = match taken {
        [None, None] => return Ok(None),
        [Some(url), Some(from)] => (url, from),
        _ => bail!("set both `email.smtp_url` and `email.from`, or neither"),
    };
    let mailer = Mailer::new(&url, &from).map_err(|why| anyhow!(why))?;
    ensure!(
        is_private(&Url::parse(&url)?),
        "`email.smtp_url` would send passwords in the clear; use smtps://, or add ?tls=required"
    );
    ensure!(
        public_url.is_some(),
        "`email.smtp_url` needs `client.public_url`, to which links lead"
    );
    Ok(Some(mailer))
}

fn is_private(url: &Url) -> bool {
    url.scheme() == "smtps"
        || url.query() == Some("tls=required")
        || matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"))
}
