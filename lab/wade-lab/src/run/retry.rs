//! When and how soon the lab's users try again.

use std::time::Duration;

use wade_lab_check::history::Failure;

const FIRST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// Whether the same request might succeed later.
pub(super) fn is_passing(failure: &Failure) -> bool {
    matches!(failure, Failure::NoAnswer(_) | Failure::Refused { status: 429 | 500.., .. })
}

#[derive(Default)]
pub(super) struct Backoff(Duration);

impl Backoff {
    pub(super) async fn wait(&mut self) {
        self.0 = (2 * self.0).clamp(FIRST_WAIT, LONGEST_WAIT);
        tokio::time::sleep(self.0).await;
    }
}
