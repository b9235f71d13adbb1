//! A certificate that something else renews, in files.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use tokio::{signal::unix::Signal, time::timeout};

use super::{certificate::Certificate, presented::Presented};
use crate::text_file;

/// The files are read again rather than watched, since renewals move links and whole folders.
const READ_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(crate) struct Files {
    pub certificates: PathBuf,
    pub key: PathBuf,
}

impl Files {
    pub(crate) fn load(&self) -> Result<Certificate> {
        let read = |path: &PathBuf| {
            text_file::read_bytes(path).with_context(|| format!("cannot read {}", path.display()))
        };
        Certificate::from_pem(&read(&self.certificates)?, &read(&self.key)?).with_context(|| {
            format!("cannot use {} with {}", self.certificates.display(), self.key.display())
        })
    }

    /// Presents what the files hold whenever that changes. It never returns.
    pub(crate) async fn reload(self, presented: Arc<Presented>, mut hangups: Signal) {
        let mut last_complaint = None;
        loop {
            let was_asked = timeout(READ_EVERY, hangups.recv()).await.is_ok();
            let outcome = self.present_if_changed(&presented);
            let complaint = outcome.err().map(|error| format!("{error:#}"));
            if let Some(why) =
                complaint.as_ref().filter(|_| was_asked || complaint != last_complaint)
            {
                tracing::warn!("keeping the old certificate: {why}");
            }
            last_complaint = complaint;
        }
    }

    fn present_if_changed(&self, presented: &Presented) -> Result<()> {
        let found = self.load()?;
        if presented.current().is_none_or(|current| current.keyed.cert != found.keyed.cert) {
            presented.replace(found)?;
            tracing::info!("loaded a new certificate from {}", self.certificates.display());
        }
        Ok(())
    }
}
