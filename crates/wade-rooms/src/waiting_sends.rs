//! The places of the messages that wait to be sent in one room (ruling 22).
//!
//! A send goes on when its client has given up, and the client then repeats it. Both share one place, or a room
//! that is slow for a minute would be full of the same few messages.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use ruma::OwnedUserId;
use wade_limits::{Claim, Claims, Exceeded, users};
use wade_store::rooms::ClientTransaction;

pub(crate) struct WaitingSends {
    claims: Claims<OwnedUserId>,
    places: Mutex<HashMap<ClientTransaction, Weak<Claim<OwnedUserId>>>>,
}

impl Default for WaitingSends {
    fn default() -> Self {
        Self { claims: Claims::new(users::WAITING_SENDS), places: Mutex::default() }
    }
}

impl WaitingSends {
    pub(crate) fn take(
        self: &Arc<Self>,
        transaction: &ClientTransaction,
    ) -> Result<Place, Exceeded> {
        let mut places = self.places.lock();
        let claim = match places.get(transaction).and_then(Weak::upgrade) {
            Some(shared) => shared,
            None => Arc::new(self.claims.take(transaction.user.clone(), 1)?),
        };
        places.insert(transaction.clone(), Arc::downgrade(&claim));
        Ok(Place { all: self.clone(), transaction: transaction.clone(), claim: Some(claim) })
    }
}

pub(crate) struct Place {
    all: Arc<WaitingSends>,
    transaction: ClientTransaction,
    claim: Option<Arc<Claim<OwnedUserId>>>,
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut places = self.all.places.lock();
        if self.claim.take().and_then(Arc::into_inner).is_some() {
            places.remove(&self.transaction);
        }
    }
}
