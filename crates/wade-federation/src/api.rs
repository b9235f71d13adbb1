//! The table of what peers may ask.

use std::sync::Arc;

use axum::extract::FromRef;
use wade_graph::Identity;
use wade_http::Routes;

use crate::{
    KeyRing,
    about::{self, Delegation},
    keys,
};

/// A full transaction of the largest events and EDUs, with room to spare.
const MAX_BODY_BYTES: usize = 200 * 65_536;

/// Declares the parts, each of which a handler can ask for by its type.
macro_rules! parts {
    ($($name:ident: $type:ty,)*) => {
        #[derive(Clone)]
        pub(crate) struct Api {
            $(pub(crate) $name: $type,)*
        }

        $(impl FromRef<Api> for $type {
            fn from_ref(api: &Api) -> Self {
                api.$name.clone()
            }
        })*
    };
}

parts! {
    delegation: Delegation,
    identity: Arc<Identity>,
    keys: KeyRing,
}

impl Api {
    pub(crate) fn routes(self) -> Routes<Self> {
        Routes::new(self, MAX_BODY_BYTES)
            .serve(about::version)
            .serve(about::well_known)
            .serve(keys::own_keys)
            .serve(keys::query_one)
            .serve(keys::query_many)
    }
}
