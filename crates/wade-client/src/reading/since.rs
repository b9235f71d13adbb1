//! A token from `/sync`, which also remembers if its holder once had one that was lost with a disk.
//!
//! We cannot know what such a client was shown, and any of it may come back from a peer at any time.
//! So all its later tokens say when the loss was (journal/lost-disks.md). Clocks may be wrong, so every
//! token also has the latest date that its holder has been shown.

use std::fmt;

use ruma::UserId;
use serde::{Serialize, Serializer};
use wade_graph::Membership;
use wade_http::MatrixError;
use wade_rooms::{LogIndex, Mark, Result, View};
use wade_store::{Loss, Moment, Store, StreamPosition, change_index::MemoryPosition};

use super::{Token, Unsent};

#[derive(Clone, Copy)]
pub(crate) struct Since {
    /// In place of a lost token, the last moment that its history shares with ours.
    pub token: Token,
    pub loss: Option<Loss>,
    pub is_lost: bool,
    /// The latest `origin_server_ts` in any of the holder's timelines.
    pub latest_date: u64,
    /// The same for the token that was lost.
    pub latest_lost_date: u64,
    /// Where the holder last had a lazy answer, and so was shown partial rooms. Zero if it never had one.
    /// `None` in a token of Synapse's or of an earlier version.
    pub lazy_until: Option<StreamPosition>,
    pub unsent: Unsent,
}

impl Since {
    /// Any other kind of token is as for [`Token::parse`].
    pub(crate) fn parse(text: Option<&str>, store: &Store) -> Result<Option<Self>, MatrixError> {
        let (text, unsent) = Unsent::split_off(text.unwrap_or_default());
        let (text, loss) = text.split_once('L').unwrap_or((text, ""));
        let (text, date) = text.split_once('H').unwrap_or((text, ""));
        let (text, lazy_until) = text.split_once('Z').unwrap_or((text, ""));
        let lazy_until = lazy_until.parse().ok().map(StreamPosition);
        let (latest_date, mut loss) = (date.parse().unwrap_or(0), loss.split('_'));
        let mut next = || loss.next()?.parse().ok();
        let earlier =
            next().zip(next()).map(|(shared, time)| Loss { shared: StreamPosition(shared), time });
        if let Some(moment) = Token::lost_moment(text, store) {
            store.suspect_loss();
            let mut loss = store.loss_of(moment);
            // A room may still be held back from the client since the earlier loss.
            loss.shared = earlier.map_or(loss.shared, |earlier| earlier.shared.min(loss.shared));
            let (token, unsent) = (shared(loss, store), unsent.after_loss(moment));
            let lazy_until = lazy_until.min(Some(loss.shared));
            let (loss, latest_lost_date) = (Some(loss), latest_date);
            return Ok(Some(Self {
                token,
                loss,
                is_lost: true,
                latest_date,
                latest_lost_date,
                lazy_until,
                unsent,
            }));
        }
        let Some(token) = Token::parse(Some(text), store)? else { return Ok(None) };
        // Our own tokens have four parts at most.
        let part = |nth| text.split('_').nth(nth).and_then(|number| number.parse().ok());
        let unsent = Unsent { imported_after: part(6), full_rooms_after: part(9), ..unsent };
        let latest_lost_date = next().unwrap_or(0);
        Ok(Some(Self {
            token,
            loss: earlier,
            is_lost: false,
            latest_date,
            latest_lost_date,
            lazy_until,
            unsent,
        }))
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
    pub(crate) fn in_room(&self, view: &View, user: &UserId) -> Result<Token> {
        let token = self.untold_loss(view)?.map_or(self.token, |loss| shared(loss, view.store()));
        let token = match token {
            Token::Stream(it, memory) => Token::Stream(moment_for(view, user, it)?, memory),
            token => token,
        };
        let (Token::Stream(moment, memory), Some(until)) = (token, self.lazy_until) else {
            return Ok(token);
        };
        // A partial room is held back from a client that is not lazy, while its token moves on (ruling 7).
        let held = token.mark(view)?.filter(|it| it.state.is_partial() && until < moment.position);
        let Some(held) = held else { return Ok(token) };
        if held.state.known_membership(view, user)? != Some(Membership::Join) {
            return Ok(token);
        } else if is_followed_until(view, user, until, held)? {
            return Ok(Token::Stream(view.store().moment(until), memory));
        }
        let left = view.membership(user)?.and_then(|record| record.departure);
        Ok(Token::Place(left.map_or(LogIndex::MIN, |it| it.log_end.min(held.log_end)), moment))
    }
}

/// Whether a client was shown the room at its last lazy answer, `until`, and has heard nothing of it from then to `held`.
pub(crate) fn is_followed_until(
    view: &View,
    user: &UserId,
    until: StreamPosition,
    held: Mark,
) -> Result<bool> {
    if until == StreamPosition::default() || !held.state.is_partial() {
        return Ok(false);
    }
    let Some(shown) = view.mark(until)?.filter(|it| it.state.is_partial()) else {
        return Ok(false);
    };
    let left = view.membership(user)?.and_then(|record| record.departure);
    Ok(shown.log_end.participation() == held.log_end.participation()
        && shown.state.known_membership(view, user)? == Some(Membership::Join)
        // A departure is never held back.
        && left.is_none_or(|left| left.log_end <= shown.log_end || left.log_end > held.log_end))
}

/// See [`View::position_for`].
pub(crate) fn moment_for(view: &View, user: &UserId, moment: Moment) -> Result<Moment> {
    let position = view.position_for(user, moment.position)?;
    Ok(if position == moment.position { moment } else { view.store().moment(position) })
}

fn shared(loss: Loss, store: &Store) -> Token {
    Token::Stream(store.moment(loss.shared), MemoryPosition::default())
}

impl Serialize for Since {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl fmt::Display for Since {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { token, latest_date, latest_lost_date, unsent, .. } = self;
        let loss = |Loss { shared, time }| format!("L{}_{time}_{latest_lost_date}", shared.0);
        let loss = self.loss.map(loss).unwrap_or_default();
        let lazy_until = self.lazy_until.map(|it| format!("Z{}", it.0)).unwrap_or_default();
        write!(f, "{token}{lazy_until}H{latest_date}{loss}{unsent}")
    }
}
