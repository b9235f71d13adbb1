//! Who is asking.

use ruma::api::auth_scheme::{
    AccessTokenOptional, AppserviceTokenOptional, NoAccessToken, NoAuthentication,
};
use wade_limits::{Address, Payer, sizes};

use crate::{Incoming, Result};

/// A handler's proof of who made the request, established before the request is parsed.
pub trait Caller<S>: Sized + Send + Sync + 'static {
    /// Whether [`Self::authenticate`] looks at the body. If not, it runs before the body is read.
    const NEEDS_BODY: bool = true;

    /// The largest body that such a caller may send to a route that names no limit of its own.
    const BODY_LIMIT: usize = sizes::SMALL_REQUEST;

    fn authenticate(request: &Incoming, state: &S) -> impl Future<Output = Result<Self>> + Send;

    /// A check, to be awaited later, that the caller has not lost the right to make `request`.
    /// A caller decides how long its body takes and how long its answer is waited for, and could
    /// otherwise outlast a logout.
    fn recheck(
        &self,
        _request: &Incoming,
        _state: &S,
    ) -> impl Future<Output = Result<()>> + Send + 'static {
        async { Ok(()) }
    }

    /// The member or the user whom the request is charged to. Anybody else is a stranger.
    fn payer(&self, _state: &S) -> Option<Payer> {
        None
    }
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

/// The caller of a public endpoint that has a limit by address.
impl<S: Sync> Caller<S> for Address {
    async fn authenticate(request: &Incoming, _: &S) -> Result<Self> {
        Ok(request.address())
    }
}

impl<Scheme> Satisfies<Scheme> for Address where Anyone: Satisfies<Scheme> {}

/// An authenticated caller, for an endpoint that also has a limit by address.
impl<S: Sync, C: Caller<S>> Caller<S> for (C, Address) {
    const NEEDS_BODY: bool = C::NEEDS_BODY;
    const BODY_LIMIT: usize = C::BODY_LIMIT;

    async fn authenticate(request: &Incoming, state: &S) -> Result<Self> {
        Ok((C::authenticate(request, state).await?, request.address()))
    }

    fn recheck(
        &self,
        request: &Incoming,
        state: &S,
    ) -> impl Future<Output = Result<()>> + Send + 'static {
        self.0.recheck(request, state)
    }

    fn payer(&self, state: &S) -> Option<Payer> {
        self.0.payer(state)
    }
}

impl<Scheme, C: Satisfies<Scheme>> Satisfies<Scheme> for (C, Address) {}
