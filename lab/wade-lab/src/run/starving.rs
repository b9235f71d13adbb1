//! Holding a server to a fifth of a core, as a container's limit would, but without root.
//!
//! It pays for the CPU time that it has really used. So a busy machine does not leave it with less.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::Node;

/// Each part of CPU time must last for so many parts of the clock's.
const PARTS: u32 = 5;
/// The kernel counts a process's CPU time in steps of this.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A container's usual period. What the server has left unused for longer is lost.
const PERIOD: Duration = Duration::from_millis(100);
/// If the lab has been slow to stop the server, that pays in parts. No container would stop it for seconds.
const LONGEST_STOP: Duration = Duration::from_millis(200);

/// Gives how often the server had to be stopped.
pub(super) async fn starve(node: &Node, lasting: Duration) -> Result<u64> {
    let cpu = async || node.process.lock().await.sample().map(|it| it.cpu);
    let (mut used, mut paid_until, mut stops) = (cpu().await?, Instant::now(), 0);
    let end = paid_until + lasting;
    while Instant::now() < end {
        paid_until = paid_until.max(Instant::now() - PERIOD);
        sleep(LOOK_EVERY).await;
        let before = std::mem::replace(&mut used, cpu().await?);
        paid_until += PARTS * used.saturating_sub(before);
        if paid_until > Instant::now() {
            node.process.lock().await.pause().await?;
            sleep_until(paid_until.min(Instant::now() + LONGEST_STOP)).await;
            node.process.lock().await.resume()?;
            stops += 1;
        }
    }
    Ok(stops)
}
