//! The settings under `[retention]`.

use std::time::Duration;

use anyhow::{Result, ensure};
use wade_retention::{Budget, Policy};

use super::source::Source;
use crate::duration::Written;

pub(super) fn read(source: &mut Source, uploads: Option<u64>) -> Result<Policy> {
    let mut age = |name| anyhow::Ok(source.take::<Written>(name)?.map(|age| age.0));
    let messages_for = age("retention.messages_for")?;
    let remote_media_for = age("retention.remote_media_for")?;
    let redacted_for = age("retention.redacted_for")?.unwrap_or(Duration::from_hours(7 * 24));
    let messages_at_least = age("retention.messages_at_least")?.unwrap_or(Duration::from_mins(10));
    let bytes = source.take::<u32>("retention.disk_budget_mib")?.map(|mib| u64::from(mib) << 20);
    let for_uploads = uploads.unwrap_or(0);
    let least = Budget::LEAST_BYTES + for_uploads;
    ensure!(
        bytes.is_none_or(|bytes| bytes >= least),
        "wrong value for `retention.disk_budget_mib`: it must be {} or more",
        least >> 20
    );
    let budget = bytes.map(|bytes| Budget { bytes, for_uploads, messages_at_least });
    Ok(Policy { messages_for, remote_media_for, redacted_for, budget })
}
