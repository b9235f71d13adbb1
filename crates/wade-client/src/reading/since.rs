//! A token from `/sync`, which also remembers if its holder once had one that was lost with a disk.
//!
//! We cannot know what such a client was shown, and any of it may come back from a peer at any time.
//! So all its later tokens say when the loss was (journal/lost-disks.md).

use serde::{Serialize, Serializer};
use wade_http::MatrixError;
use wade_rooms::{Result, View};
use wade_store::{Loss, Store, StreamPosition, change_index::MemoryPosition};

use super::{Token, Unsent};

#[derive(Clone, Copy)]
pub(crate) struct Since {
    /// In place of a lost token, the last moment that its history shares with ours.
    pub token: Token,
    pub loss: Option<Loss>,
    pub is_lost: bool,
    pub unsent: Unsent,
}

impl Since {
    /// Any other kind of token is as for [`Token::parse`].
    pub(crate) fn parse(text: Option<&str>, store: &Store) -> Result<Option<Self>, MatrixError> {
        let (text, unsent) = Unsent::split_off(text.unwrap_or_default());
        let (text, suffix) = Token::split_off_loss(text);
        let earlier = suffix.and_then(|suffix| {
            let (shared, time) = suffix.split_once('_')?;
            Some(Loss { shared: StreamPosition(shared.parse().ok()?), time: time.parse().ok()? })
        });
        if let Some(Token::Stream(moment, _)) = Token::read(text)
            && !store.has_seen(moment)
        {
            store.suspect_loss();
            let mut loss = store.loss_of(moment);
            // A room may still be held back from the client since the earlier loss.
            loss.shared = earlier.map_or(loss.shared, |earlier| earlier.shared.min(loss.shared));
            let (token, unsent) = (shared(loss, store), Unsent::default());
            return Ok(Some(Self { token, loss: Some(loss), is_lost: true, unsent }));
        }
        let token = Token::parse(Some(text), store)?;
        Ok(token.map(|token| Self { token, loss: earlier, is_lost: false, unsent }))
    }

    /// The loss, if the client has not been given the room since that last caught up.
    pub(crate) fn untold_loss(&self, view: &View) -> Result<Option<Loss>> {
        if self.loss.is_none() || self.is_lost {
            return Ok(self.loss);
        }
        let (mark, caught_up) = (self.token.mark(view)?, view.caught_up()?);
        Ok(self.loss.filter(|_| mark.is_none_or(|mark| caught_up.is_after_mark(mark))))
    }

    /// How far the client is sure to have followed one room.
    pub(crate) fn in_room(&self, view: &View) -> Result<Token> {
        Ok(self.untold_loss(view)?.map_or(self.token, |loss| shared(loss, view.store())))
    }
}

fn shared(loss: Loss, store: &Store) -> Token {
    Token::Stream(store.moment(loss.shared), MemoryPosition::default())
}

impl Serialize for Since {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { token, unsent, .. } = self;
        match self.loss {
            Some(Loss { shared, time }) => {
                serializer.collect_str(&format_args!("{token}L{}_{time}{unsent}", shared.0))
            }
            None => serializer.collect_str(&format_args!("{token}{unsent}")),
        }
    }
}
