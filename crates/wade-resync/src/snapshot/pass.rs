//! The state source's word that a server may have a snapshot's chunks.
//!
//! A seeder that is busy may be a minute behind the room, and so lack the join of whoever asks it. All
//! those askers would fall back on the state source (journal/bugs/seeders-refused-newer-newcomers.md).

use ruma::{
    RoomId, ServerName,
    serde::{Base64, base64::UrlSafe},
    signatures::KeyPair,
};
use wade_graph::{Identity, VerifyKey};

#[derive(Clone, Copy)]
pub(super) struct Pass<'a> {
    pub(super) room: &'a RoomId,
    pub(super) snapshot: u32,
    pub(super) holder: &'a ServerName,
}

impl Pass<'_> {
    pub(super) fn signed_by(self, source: &Identity) -> String {
        let signature = source.key_pair.sign(self.statement().as_bytes());
        Base64::<UrlSafe, _>::new(signature.as_bytes()).encode()
    }

    pub(super) fn is_signed_by(self, source: &VerifyKey, signature: &str) -> bool {
        Base64::<UrlSafe>::parse(signature)
            .is_ok_and(|it| source.verifies(self.statement().as_bytes(), it.as_bytes()))
    }

    /// It does not begin with a brace, so it is no JSON that the same key might sign.
    fn statement(self) -> String {
        format!("org.riverbendcommons.pass {} {} {}", self.room, self.snapshot, self.holder)
    }
}
