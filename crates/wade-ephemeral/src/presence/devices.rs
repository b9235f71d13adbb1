//! What each of a user's devices says, of which the most present counts.

use std::{collections::BTreeMap, time::Duration};

use ruma::{DeviceId, OwnedDeviceId, presence::PresenceState};
use tokio::time::Instant;

/// A client that is still there begins its next sync well within this.
const MAX_SILENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Devices(BTreeMap<OwnedDeviceId, Device>);

struct Device {
    state: PresenceState,
    waiting_syncs: usize,
    last_seen: Instant,
}

impl Devices {
    pub(super) fn state(&self) -> PresenceState {
        let is_said = |state: &PresenceState| self.0.values().any(|device| device.state == *state);
        let present = [PresenceState::Online, PresenceState::Unavailable];
        present.into_iter().find(is_said).unwrap_or(PresenceState::Offline)
    }

    pub(super) fn set(&mut self, id: &DeviceId, state: PresenceState) {
        self.update(id, state, 0);
    }

    pub(super) fn begin_sync(&mut self, id: &DeviceId, state: PresenceState) {
        self.update(id, state, 1);
    }

    pub(super) fn end_sync(&mut self, id: &DeviceId) {
        if let Some(device) = self.0.get_mut(id) {
            device.waiting_syncs -= 1;
            device.last_seen = Instant::now();
        }
    }

    pub(super) fn forget_silent(&mut self) {
        self.0.retain(|_, it| it.waiting_syncs > 0 || it.last_seen.elapsed() < MAX_SILENCE);
    }

    fn update(&mut self, id: &DeviceId, state: PresenceState, new_syncs: usize) {
        let waiting_syncs = new_syncs + self.0.get(id).map_or(0, |device| device.waiting_syncs);
        self.0.insert(id.to_owned(), Device { state, waiting_syncs, last_seen: Instant::now() });
    }
}

#[cfg(test)]
mod tests {
    use ruma::device_id;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_user_is_as_present_as_their_most_present_device_that_still_syncs() {
        let (mut devices, phone, laptop) = (Devices::default(), device_id!("P"), device_id!("L"));
        devices.begin_sync(phone, PresenceState::Online);
        devices.begin_sync(laptop, PresenceState::Unavailable);
        devices.end_sync(phone);
        assert_eq!(devices.state(), PresenceState::Online);

        for expected in [PresenceState::Unavailable, PresenceState::Offline] {
            advance(MAX_SILENCE).await;
            devices.forget_silent();
            assert_eq!(devices.state(), expected);
            devices.end_sync(laptop);
        }
    }
}
