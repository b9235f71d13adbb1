//! Who is asking.

use ruma::api::auth_scheme::{
    AccessTokenOptional, AppserviceTokenOptional, NoAccessToken, NoAuthentication,
};

use crate::{Incoming, Result};

/// A handler's proof of who made the request, established before the request is parsed.
pub trait Caller<S>: Sized + Send + 'static {
    fn authenticate(request: &Incoming, state: &S) -> impl Future<Output = Result<Self>> + Send;
}

/// Marks a [`Caller`] as good enough for endpoints with the authentication scheme `Scheme`, so
/// that a handler which forgets to authenticate does not compile.
pub trait Satisfies<Scheme> {}

/// The caller of a public endpoint.
#[derive(Clone, Copy, Debug)]
pub struct Anyone;

impl<S: Sync> Caller<S> for Anyone {
    async fn authenticate(_: &Incoming, _: &S) -> Result<Self> {
        Ok(Self)
    }
}

impl Satisfies<NoAuthentication> for Anyone {}
impl Satisfies<NoAccessToken> for Anyone {}
impl Satisfies<AccessTokenOptional> for Anyone {}
impl Satisfies<AppserviceTokenOptional> for Anyone {}
