//! An event on a stream in a quarter of the bytes of its JSON (journal/gossip.md).
//!
//! It is [packed](wade_graph::PackedPdu) as in the store. Half of an event is the IDs that it cites, and
//! its neighbours cite the same ones. So both ends list the IDs that the stream has named lately, and
//! a place in that list stands for an ID.

use std::collections::VecDeque;

use ruma::RoomId;
use wade_graph::{EventHash, PackedPdu, Pdu};

/// In place of a position: the hash itself follows. It is also the length of the list.
const SPELT_OUT: u8 = u8::MAX;

/// No valid event cites more of either kind.
const MAX_CITED: u8 = 20;

/// `None` for an event that cannot be taken apart.
pub(super) fn pack(event: &Pdu) -> Option<PackedPdu> {
    let packed = PackedPdu::of(event);
    let fits = |cited: &[EventHash]| (1..=MAX_CITED.into()).contains(&cited.len());
    (fits(&packed.auth) && fits(&packed.parents)).then_some(packed)
}

/// The events that one stream has cited, the latest first.
#[derive(Clone, Default)]
pub(super) struct Cited(VecDeque<EventHash>);

impl Cited {
    pub(super) fn write(&mut self, event: &PackedPdu) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(128 + event.rest.len());
        for cited in [&event.auth, &event.parents] {
            bytes.push(cited.len() as u8);
            for &hash in cited {
                let place = self.0.iter().position(|known| *known == hash);
                match place {
                    Some(place) => bytes.push(place as u8),
                    None => bytes.extend([SPELT_OUT].iter().chain(&hash.0)),
                }
                self.put_first(hash, place);
            }
        }
        bytes.extend(&event.rest);
        bytes
    }

    /// The event's JSON, which is no more to be trusted than if it had been sent as it is.
    pub(super) fn read(&mut self, mut rest: &[u8], room: &RoomId) -> Option<String> {
        let (auth, parents) = (self.read_list(&mut rest)?, self.read_list(&mut rest)?);
        PackedPdu { auth, parents, rest: rest.to_vec() }.unpack(room)
    }

    fn read_list(&mut self, bytes: &mut &[u8]) -> Option<Vec<EventHash>> {
        let count = *bytes.split_off_first().filter(|&&count| count <= MAX_CITED)?;
        let read = |_| {
            let (hash, place) = match *bytes.split_off_first()? {
                SPELT_OUT => (EventHash(bytes.split_off(..32)?.try_into().ok()?), None),
                place => (*self.0.get(place.into())?, Some(place.into())),
            };
            self.put_first(hash, place);
            Some(hash)
        };
        (0..count).map(read).collect()
    }

    fn put_first(&mut self, hash: EventHash, place: Option<usize>) {
        self.0.remove(place.unwrap_or(usize::from(SPELT_OUT) - 1));
        self.0.push_front(hash);
    }
}

#[cfg(test)]
mod tests {
    use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
    use ruma::room_id;
    use serde_json::json;
    use sha2::{Digest, Sha256};

    use super::*;

    fn hash(number: usize) -> EventHash {
        EventHash(Sha256::digest(number.to_le_bytes()).into())
    }

    /// It cites the levels, its sender's join, and the ten events before it.
    fn message(number: usize, body: &str) -> (Pdu, String) {
        let ids = |numbers: &[usize]| Vec::from_iter(numbers.iter().map(|&it| hash(it).event_id()));
        let mut event = json!({
            "auth_events": ids(&[0, 100_000 + number]),
            "content": { "body": body, "msgtype": "m.text" },
            "depth": number,
            "origin_server_ts": 1_800_000_000_000_u64,
            "prev_events": ids(&Vec::from_iter(number..number + 10)),
            "room_id": "!room:hub",
            "sender": "@ada:hub",
            "type": "m.room.message",
        });
        event.sort_all_objects();
        let digest = STANDARD_NO_PAD.encode(Sha256::digest(event.to_string()));
        event["hashes"] = json!({ "sha256": digest });
        event["signatures"] = json!({ "hub": { "ed25519:1": STANDARD_NO_PAD.encode([7; 64]) } });
        event.sort_all_objects();
        (Pdu::from_storage(hash(number + 10), event.to_string()).unwrap(), event.to_string())
    }

    #[test]
    fn a_long_stream_comes_back_whole_from_under_a_quarter_of_its_bytes() {
        let (mut writer, mut reader) = (Cited::default(), Cited::default());
        let (mut sent, mut whole) = (0, 0);
        for (event, json) in (1..1000).map(|number| message(number, "Hello")) {
            let bytes = writer.write(&pack(&event).unwrap());
            (sent, whole) = (sent + bytes.len(), whole + json.len());
            assert_eq!(reader.read(&bytes, room_id!("!room:hub")), Some(json));
        }
        assert!(4 * sent < whole, "{sent} of {whole}");
        assert_eq!([writer.0.len(), reader.0.len()], [usize::from(SPELT_OUT); 2]);
    }

    #[test]
    fn an_event_with_a_field_of_its_own_goes_as_json() {
        let json = message(1, "Hello").1.replace(r#""depth""#, r#""custom":1,"depth""#);
        assert!(pack(&Pdu::from_storage(hash(1), json).unwrap()).is_none());
    }

    #[test]
    fn a_line_that_is_cut_short_or_names_an_empty_place_is_refused() {
        let (mut writer, room) = (Cited::default(), room_id!("!room:hub"));
        let [first, second] = [1, 2].map(|it| writer.write(&pack(&message(it, "Hi").0).unwrap()));
        assert_eq!(Cited::default().read(&second, room), None);
        assert!((0..first.len()).all(|end| Cited::default().read(&first[..end], room).is_none()));
    }
}
