//! The end of a token, which says what its answer had no room for, and where its to-device messages ended.
//! Nearly every token is without one.

use std::fmt;

use wade_store::{Moment, StreamPosition, encryption::Received};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Unsent {
    /// Some membership from after this was kept back, so that the stay before it could be told first.
    pub memberships_after: Option<StreamPosition>,
    /// Some room has public receipts after this that the client has not been given.
    pub receipts_after: Option<StreamPosition>,
    /// The number of the first to-device message that a full disk kept us from postponing.
    pub to_device_from: Option<u64>,
    /// The number of the last to-device message that came with the token.
    pub last_to_device: Option<u64>,
    /// Only if the token was lost with a disk: its moment.
    pub lost_at: Option<Moment>,
    /// Only in a token of Synapse's: the last of its to-device messages that the client was given.
    pub imported_after: Option<u64>,
    /// Likewise, the last room whose state had become full. Synapse may have held back later ones.
    pub full_rooms_after: Option<u64>,
}

impl Unsent {
    /// The rest of a token, and this part of it.
    pub(crate) fn split_off(text: &str) -> (&str, Self) {
        let (text, last_to_device) = split_off_number(text, 'G');
        let (text, to_device_from) = split_off_number(text, 'D');
        let (text, receipts_after) = split_off_number(text, 'R');
        let (text, memberships_after) = split_off_number(text, 'M');
        let [receipts_after, memberships_after] =
            [receipts_after, memberships_after].map(|it| it.map(StreamPosition));
        let unsent = Self { memberships_after, receipts_after, to_device_from, ..Self::default() };
        (text, Self { last_to_device, ..unsent })
    }

    /// What is left of it in a token that was given at a `lost` moment.
    pub(crate) fn after_loss(self, lost: Moment) -> Self {
        Self { last_to_device: self.last_to_device, lost_at: Some(lost), ..Self::default() }
    }

    /// The to-device messages that a token with this end acknowledges, beside those of the syncs `until` then.
    pub(crate) fn received(self, until: StreamPosition) -> Received {
        // The rest were postponed after the token's moment, so a copy may have that moment and lack the move.
        let after_last = self.last_to_device.map(|last| last + 1);
        Received {
            until,
            unsent_from: self.to_device_from.or(after_last),
            imported_until: self.imported_after,
            in_lost_sync: self.lost_at.zip(self.last_to_device),
        }
    }

    /// Whether the answer had room for everything.
    pub(crate) fn is_empty(self) -> bool {
        Self { last_to_device: None, lost_at: None, ..self } == Self::default()
    }
}

fn split_off_number(text: &str, letter: char) -> (&str, Option<u64>) {
    let split =
        text.rsplit_once(letter).and_then(|(rest, it)| Some((rest, it.parse::<i64>().ok()?)));
    split.map_or((text, None), |(rest, number)| (rest, number.try_into().ok()))
}

impl fmt::Display for Unsent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.memberships_after.map_or(Ok(()), |position| write!(f, "M{}", position.0))?;
        self.receipts_after.map_or(Ok(()), |position| write!(f, "R{}", position.0))?;
        self.to_device_from.map_or(Ok(()), |number| write!(f, "D{number}"))?;
        self.last_to_device.map_or(Ok(()), |number| write!(f, "G{number}"))
    }
}
