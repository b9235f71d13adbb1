//! Cutting an `m.direct_to_device` EDU that is too large for memory into several, between its messages.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
};

use ruma::ID_MAX_BYTES;
use serde::de::Error as _;
use serde_json::{Error, json};
use sha2::{Digest, Sha256};
use wade_limits::sizes;
use wade_resync::large_answer::Scanner;

use super::{BYTES_IN_A_PART, Place};

/// A PDU or an EDU: a stretch of the file, and the text around it that makes it whole.
#[derive(Default)]
pub(super) struct Item {
    before: String,
    place: Place,
    after: &'static str,
}

impl Item {
    pub(super) fn whole(place: Place) -> Self {
        Self { place, ..Self::default() }
    }

    /// Of its stretch. The rest is short.
    pub(super) fn length(&self) -> u64 {
        self.place.end - self.place.start
    }

    pub(super) fn read(&self, file: &File) -> io::Result<Vec<u8>> {
        let (start, length) = (self.before.len(), self.length() as usize);
        let mut bytes = Vec::with_capacity(start + length + self.after.len());
        bytes.extend(self.before.bytes());
        bytes.resize(start + length, 0);
        file.read_exact_at(&mut bytes[start..], self.place.start)?;
        bytes.extend(self.after.bytes());
        Ok(bytes)
    }
}

/// The EDU itself, unless it must and can be cut. A repeat is cut in the same places, and its pieces get the
/// same message IDs, so none is delivered twice.
pub(super) fn of_edu(mut file: &File, place: Place) -> io::Result<Vec<Item>> {
    let whole = Item::whole(place);
    if whole.length() <= sizes::TRANSACTION as u64 {
        return Ok(vec![whole]);
    }
    file.seek(SeekFrom::Start(whole.place.start))?;
    match Outline::scan(Scanner::new(file.take(whole.length()))) {
        Ok(outline) => Ok(outline.pieces(whole.place.start)),
        Err(error) if error.is_io() => Err(error.into()),
        Err(_) => Ok(vec![whole]),
    }
}

/// An EDU without its messages.
#[derive(Default)]
struct Outline {
    sender: String,
    event_type: String,
    message_id: String,
    /// The first and the last are at the braces around `messages`.
    cuts: Vec<Cut>,
}

/// One byte of punctuation, which belongs to neither of the pieces beside it.
struct Cut {
    /// From the start of the EDU.
    at: u64,
    /// The user between whose devices it lies.
    within: Option<String>,
}

impl Outline {
    fn scan(mut scanner: Scanner<impl Read>) -> serde_json::Result<Self> {
        let (mut outline, mut edu_type) = (Self::default(), String::new());
        scanner.object(|scanner, name| match name {
            "edu_type" => scanner.value().map(|it| edu_type = it),
            "content" => scanner.object(|scanner, name| match name {
                "sender" => scanner.value().map(|it| outline.sender = it),
                "type" => scanner.value().map(|it| outline.event_type = it),
                "message_id" => scanner.value().map(|it| outline.message_id = it),
                "messages" => cuts(scanner).map(|it| outline.cuts = it),
                _ => scanner.skip().map(drop),
            }),
            _ => scanner.skip().map(drop),
        })?;
        let can_be_cut = edu_type == "m.direct_to_device"
            && outline.cuts.len() > 1
            && outline.sender.len().max(outline.event_type.len()) <= ID_MAX_BYTES;
        can_be_cut.then_some(outline).ok_or_else(|| Error::custom("it has no messages for devices"))
    }

    /// The EDU is at `start` in the file.
    fn pieces(self, start: u64) -> Vec<Item> {
        let (sender, event_type) = (json!(self.sender), json!(self.event_type));
        let id = hex::encode(Sha256::digest(self.message_id));
        let piece = |(from, to): (&Cut, &Cut)| {
            let user = from.within.as_ref().map(|user| format!("{}:{{", json!(user)));
            let (user, at) = (user.unwrap_or_default(), from.at);
            let fields =
                format!(r#""sender":{sender},"type":{event_type},"message_id":"{id} {at}""#);
            Item {
                before: format!(
                    r#"{{"edu_type":"m.direct_to_device","content":{{{fields},"messages":{{{user}"#
                ),
                place: start + from.at + 1..start + to.at,
                after: if to.within.is_some() { "}}}}" } else { "}}}" },
            }
        };
        self.cuts.iter().zip(&self.cuts[1..]).map(piece).collect()
    }
}

/// Passes `messages`. A message that is longer than a part gets a piece to itself.
fn cuts(scanner: &mut Scanner<impl Read>) -> serde_json::Result<Vec<Cut>> {
    let mut cuts = vec![Cut { at: scanner.offset()?, within: None }];
    let mut extend_to = |at: u64, within: Option<&str>| {
        // A user's closing brace stays with their last message.
        if let [.., start, end] = &cuts[..]
            && (at - start.at <= BYTES_IN_A_PART || at == end.at + 1)
        {
            cuts.pop();
        }
        cuts.push(Cut { at, within: within.map(Into::into) });
    };
    scanner.object(|scanner, user| {
        if user.len() <= ID_MAX_BYTES && scanner.is_at_object()? {
            scanner.object(|scanner, _| scanner.skip().map(|it| extend_to(it.end, Some(user))))?;
        } else {
            scanner.skip()?;
        }
        scanner.offset().map(|end| extend_to(end, None))
    })?;
    Ok(cuts)
}
